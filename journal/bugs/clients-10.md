# clients-10: an import that was given up, and run again, never settled

**Found by** a tester, as clients-10.

**Showed.** An interrupted import's sources were retired as it advised. A later run reported success, and nothing became final.

**Cause.** The rerun states what the first try did, which is no news, so its lease source stayed retired. So did any flow source whose batches were all in.

**Fix.** Each try has a lease `run` of its own, and a new run takes up an import's retired lease source, with its hold. A flow source is awaited again from its first new batch, and an import's `last` ends it even if it is still retired.

**Cost.** None. A retired source of any other name must still get further, so that one which restarts in a loop stays retired.

**Test.** `TestRunningAnImportAgainTakesUpItsRetiredLeaseSource` in `internal/leases/control`, and `TestAnImportThatWasRetiredWithAllItsFlowsInEndsWhenItIsRunAgain` in `internal/ingest/flowlog`.
