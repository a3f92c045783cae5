# feeds-9: an interrupted import's hold stayed if the rerun had one more file

**Found by** a tester, as feeds-9.

**Showed.** The rerun exited 0, and no window settled again.

**Cause.** The lease hold was named after the flows too.

**Fix.** It is named after the events alone. An import that has sent them all may end it, and the cluster's rule for runs keeps it while a later one is at work. A rerun whose events differ still leaves the first lease hold, to be retired. It does end the holds of the files that it has.

**Test.** `TestAnInterruptedImportsHoldsEndThoughItsFilesHaveGrown`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). That decision says what became of this bug.
