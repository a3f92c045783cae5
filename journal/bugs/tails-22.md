# tails-22: with 1,000 logs in one directory, a line took 15 s to show

**Found by** a tester, as tails-22.

**Showed.** Three lines took 14 to 17 s.

**Cause.** Each log listed the directory, and tested every name.

**Fix.** A scan lists it once, and finds a name's log by its stem. The lines took 0.5 to 0.8 s. Each step still has every cursor.

**Test.** `BenchmarkScanOfManyLogs` in `agent/internal/logs` takes 63 ms a scan.
