# owners-6: one late batch stopped its flow log for minutes

**Found by** a tester, as owners-6.

**Showed.** A batch among 20,000 pods, from before the lease archive's horizon, left answers stale for 144 s. With 100,000 pods they were still stale after 420 s.

**Cause.** Stage 1 asked for one address's past owners at a time, and each question read a block of every later file.

**Fix.** A step first collects the addresses of its old flows, in time or late, and reads their owners in sorted groups, so each block is read about once. The cache keeps owners only to an hour past the flows, and is bounded by its spans too. The first attempt used the decoder before its reset, and panicked; the package's tests and the new fuzz target both caught that.

**Left.** The read is still part of the step. Live steps wait for one pass over the files since the flows' time, which is long for a month of a large fleet's archive.

**Cost.** Old flows are decoded twice, and late batches are read twice.

**Test.** `TestOldFlowsReadTheArchiveOnceForAllTheirAddresses` in `internal/ingest/join`.

What is left has a script in `test/known`, which is expected to fail. With 4 million archived leases, one batch left answers 6.5 s old.
