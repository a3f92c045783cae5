# wardens-11: restoring the backup from before finalizing dropped the log readers' spools

**Found by** a tester, as wardens-11, before the change was released.

**Showed.** A log reader spooled batches for a finalized cluster, which was then restored at version 8. Each was refused as invalid and dropped, so 1 of 100 lines counted.

**Cause.** A batch of version 4 got a refusal that senders take for final, though finalizing again would have made it good.

**Fix.** It gets `overloaded`, with the advice to finalize, and so is kept. Sending it again in version 3 was rejected: if it had been saved, its checksum would differ.

**Left.** That reader sends nothing more until the restored cluster is finalized, so the tester's script still fails. With that step added, all 100 lines count.

**Test.** `TestWhatReleasesStored/0.6.0/regions` in `test/upgrade`.
