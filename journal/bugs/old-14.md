# old-14: simulate did not list after a restore

**Found by** a reading of the journal, as old-14.

**Showed.** A restored cluster waited for ever for the simulated scheduler's listing.

**Cause.** The sender ignored `must_list`.

**Fix.** It repeats the cluster's ID, and when asked it works out again what held at its progress and what has happened since, with the times as first sent.

**Cost.** A listing is built whole in memory.

**Test.** `TestSchedulerListsToARestoredCluster` in `internal/tools/fleet`.
