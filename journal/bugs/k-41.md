# k-41: other flows under a final batch's name were acknowledged as a repeat

**Found by** a reading of the manual, as k-41, and then shown by a tester.

**Showed.** A sender used a `seq` again for other flows. Both lay in final windows, and the second got 200 `duplicate`. Its flows were nowhere.

**Cause.** A log dropped the checksums of final batches, and then took any batch with no later flows for a repeat.

**Fix.** A batch that can't be compared is refused with 409. So that sound repeats rarely meet that, a log's runs share room for the checksums of half a million final batches, and each keeps at least the three pages of 32 that grew last. An import keeps all of its own.

**Rejected.** Keeping all checksums for 25 hours takes 9 GB at 20,000 batches a second, by arithmetic. Listing such a batch as late would call flows missing that are in the totals.

**Cost.** Up to about 2.5 MB in each log's state and snapshot, and three pages for each run in place of one. A sound repeat from beyond that room gets 409, which the Go client reports as lost flows.

**After an upgrade.** Checksums that an earlier release dropped can't come back. At first all those names were judged as before, so other flows under them still got 200. Now the first entry of the new version ends that, and they get 409. The test is `TestABatchWhoseChecksumVersion5DroppedIsNoRepeat`.

**Imports** were first excepted, so that their files could be imported again. But only the command knows that its names follow from its flows. So the cluster refuses those too, and the command takes that refusal for a repeat if the import was begun before and the batch's windows are all final. 0.5.0's command fails there. For late batches, see [crates-6](crates-6.md). The test is `TestAnImportIsFinishedThoughItsFinalBatchesCannotBeCompared` in `internal/tools/importer`, which fails without the fix.

**Test.** `TestOtherFlowsUnderAFinalBatchsNameAreNeverAcknowledged` in `internal/ingest/flowlog`.

**A regression,** which a tester found as waits-3: at first each run got an equal share, used or not, so beside 6,000 short jobs sound repeats got 409 while the room was nearly empty. What one run leaves now goes to the others. The test is `TestRunsShareTheRoomForChecksumsThatOthersLeave`.
