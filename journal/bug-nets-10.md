# nets-10: a grown capture puts `lease_too_late` on right windows

**Found by** a tester, as nets-10. It is open, no fix was tried, and so nothing was paid for one.

**Cause.** A sighted term is extended over settled time in which its address had no event.

**Left to try.** Begin a new term after such a gap.

**Test.** Its script in `test/known`, which is expected to fail.
