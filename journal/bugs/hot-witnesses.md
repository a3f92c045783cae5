# hot-witnesses: the benchmark's hot probe sent counted flows as witnesses

**Found by** a run of `leasemap bench --scenario hot-key --witnesses 0.05`.

**Showed.** Every final window lacked about 1,600 flows a second, at any rate. Either flag alone was exact.

**Cause.** The simulated probes, and not the cluster. A batch's witnesses are appended in the generator's memory, and a larger batch set every field of those flows but that mark.

**Fix.** The generator clears its flows first.

**Test.** `TestALargerBatchHasNoWitnessOfTheOneBefore` in `internal/tools/fleet`.
