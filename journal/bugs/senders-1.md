# senders-1: a restarted probe vouched for flows that its last run had lost

**Found by** a tester, as senders-1.

**Showed.** A probe was killed in an outage with calls still in memory. Their windows were final without them, and with no notice.

**Cause.** The old run's batches were stamped with the new run's progress, which the cluster took for the old run's.

**Fix.** Each spool file has the time before which its run had put every flow on disk, and is stamped no further.

**Cost.** Spool files of earlier releases have no such time, so the windows of their backlog get `flows_lost`.

**Test.** `TestARestartedProbeVouchesOnlyForWhatItsLastRunDid` in `client`, which fails without the fix.
