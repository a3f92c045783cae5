# nets-10: a grown capture puts `lease_too_late` on right windows

**Found by** a tester, as nets-10. It is open, and nothing was paid for a fix. Its script fails on 0.5.0 too.

**Cause.** A sighted term is extended over settled time in which its address had no event.

**Why it stays.** The longer term does come too late for that time. If a probe or another feed has a flow of the address there, that flow is unattributed, and the notice is true. If not, it is needless. The lease requests are the same, and control sees no flows. Beginning a new term after the gap would leave the first case unlike its recomputation with no notice, so that was not built.

**Test.** Its script in `test/known`, which is expected to fail.
