# two-cores: the README's tests timed out on two cores

**Found by** a run of that command, as two-cores.

**Showed.** In a fresh clone of d19930d4, pinned to two cores of a busy machine, the demo worked and the tests took 26 minutes. All packages passed but `test/e2e`, which met Go's limit of 10 minutes.

**Cause.** Its generated incidents take 700 CPU-seconds, and `go test` runs another package beside it. Alone on two cores, with eight tests at once, it passed in 6 minutes.

**Fix.** The README's command gives each package 30 minutes. No test's own waits or workload changed.

**Cost.** A package that hangs is reported later.

**Test.** That command.
