# ops-3: with no majority, `LeasemapIngestRefusing` did not fire

**Found by** a tester, as ops-3.

**Showed.** With two of three nodes dead, every batch got 429, and no answer had `ingest_refusing`.

**Cause.** The warning came from control's last view, which can't change without a majority.

**Fix.** A node whose answers are stale also warns if it knows no leader of some flow log, or is still waiting for its peers after a start. An election alone makes nothing stale, so it raises no warning.

**Cost.** A single node that is cut off or waiting warns too, since it refuses its own probes. After 2 minutes that raises the alert.

**Test.** `TestWithoutAMajorityStatusSaysThatIngestIsRefusing` in `internal/node`. It fails without the fix.
