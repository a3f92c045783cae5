# clients-12: a source that came back kept the progress that ending had given it

**Found by** a tester, as clients-12.

**Showed.** A probe was closed and started again within one window, and then cut off for 50 s: 100 of its 520 flows were late. A lease source that did the same had an acquire too late, and the previous tenant was final.

**Cause.** `last` raises progress to the end of the newest window, and nothing lowered it on the source's return.

**Fix.** A stopped source that comes back has only what it has stated, or what can be inferred. The first heartbeat of a probe's later run also counts as its return, whatever it states.

**Cost.** None. The entries of earlier releases replay by the old rule.

**Test.** `TestAProbeThatComesBackLosesWhatEndingGaveIt` and `TestProgressWaitsForAllThatASoundProbeOwesAndThenMoves`, which generates histories with delays, repeats, restarts and retirements, in `internal/ingest/flowlog`, and `TestALeaseSourceThatComesBackLosesWhatEndingGaveIt` in `internal/leases/control`.
