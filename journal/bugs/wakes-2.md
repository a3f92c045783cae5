# wakes-2: after a lease source's silence, a slow clock held finality for good

**Found by** a tester of the fix of tally-13, as wakes-2. No release had it.

**Showed.** A probe's clock was slow by more than `silence`, so it had been passed over. A lease source was then away for longer than the difference. From its return on, finality trailed by the clock's whole error.

**Cause.** That fix compared a slow source with the first window that takes flows, which stands still while flows are parked. The probe caught up with that mark, was awaited again, and then held the mark itself.

**Fix.** It is compared with the windows that have closed, as in 0.6.0. Its missing flows get `sources_silent`.

**Test.** `TestASlowClockIsPassedOverThoughParkedFlowsKeepItsWindowsOpen` in `internal/ingest/flowlog`.
