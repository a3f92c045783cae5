# wardens-11: restoring the backup from before finalizing dropped the log readers' spools

**Found by** a tester, as wardens-11, before the change was released.

**Showed.** A log reader spooled batches for a finalized cluster, which was then restored at version 8. Each was refused as invalid and dropped, so 1 of 100 lines counted.

**Cause.** A batch of version 4 got a refusal that senders take for final, though finalizing again would have made it good.

**Fix.** It gets `overloaded`, with the advice to finalize, and so is kept. That alone left the reader waiting until the restored cluster was finalized.
So while such a batch waits, the spool asks for the cluster's version, and sends it in version 3 if that is 8. This was first rejected, since a saved batch would then get a conflict. But the spool takes a conflict for saved.

**Test.** `TestWhatReleasesStored/0.6.0/regions` in `test/upgrade`, and `TestAClusterThatIsNoLongerFinalizedGetsBatchesInTheOlderVersion` in `agent/internal/spool`.
