# record2-3, its last point: status did not name the hold for a partition

**Found by** a tester, as part of record2-3.

**Showed.** With a drained node's machine off, finality stood for 5 minutes. Status said "Healthy", and listed only sources that were current.

**Cause.** The hold is for probes that the cluster does not know, so no source stands for it.

**Fix.** While it keeps windows open, a flow log reports it as a trouble, with the nodes whose machines can't be reached.

**Cost.** None.

**Test.** `TestStatusNamesTheHoldForAPartitionWhileItKeepsWindowsOpen` in `internal/ingest/flowlog`. It fails without the fix.
