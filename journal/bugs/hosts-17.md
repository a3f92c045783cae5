# hosts-17: with `--sweep 1m`, calls to a published port ended at its machine

**Found by** a tester, as hosts-17.

**Showed.** Half of 20 calls were final at the machine, with `probe_blind`, and the fleet warned `sources_behind`.

**Cause.** One end's packet waits a sweep for the other's, and holds progress. Callers waited only a minute for that.

**Fix.** A call waits two sweeps longer for a machine whose sweep is longer than the default. A sweep of over 30 s is refused.

**Rejected.** A shorter wait for the other end's packet. The two ends' samples can be a sweep apart, so calls would be lost.

**Cost.** A probe with such a setting no longer starts. One with a sweep of over 10 s may still count as behind, as it is.

**Test.** `TestCallWaitsLongerForAMachineWithALongSweep`.
