# steady-6: the fuzz step printed a false failure

**Found by** a tester, as steady-6.

**Showed.** `--- FAIL: FuzzDecodePart`, with only `context deadline exceeded`. The step let that pass, but it took the place of the real failure in CI's report.

**Cause.** At a deadline, Go's fuzzer may see its parent context end before the child, and report that. An empty target failed 1 of 500 runs with a time, and none of 500 with a count.

**Fix.** `.ci/run` gives only counts, lets nothing pass, and prints one line for a target that passes.
