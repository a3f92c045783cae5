# feeds-15: `Probe.Close` leaves the source holding finality after an unreadable spool file or a flow from the future

- **Found by:** a tester (feeds-15).
- **Cause, by the tester's reading:** No empty batch is sent for those, and `last` waits for the missing `seq`.
**Open.** No change was made. The batch stays in the spool, and a later run can still deliver it. An empty batch under its `seq`, as for a damaged file, would make that delivery a conflict, and so turn a wait into a loss.

**Cost.** None.

**Test.** Its script in `test/known`.

**Since 0.5.0** a closing probe gives up the kept batches that no spool has. With a spool, [`Close`](../../docs/sending.md#flows) returns `ErrKept`, and the hold lasts for up to `silence`.

**Fixed in 0.5.1**, from the work that was set aside. `Close` gives up every kept or unreadable batch with one that has nothing but its name. The log marks that `seq` as vacant, so the real batch may still take its place. The cost is a `flows_lost` notice that stays even then. The tests are `TestASeqThatWasGivenUpHoldsNothingAndItsBatchStillCountsOnce` in `internal/ingest/flowlog`, and `TestCloseGivesUpTheSeqOfABatchThatStaysInTheSpool` in `client`.

A tester found the unreadable file's case again on 0.5.0, as spools-17.

Another found, as waits-7, that only 1,024 `seq`s could be vacant, and that the real batches of further ones got 409. They are now kept as up to 1,024 ranges. The test is `TestEverySeqOfALongGapThatWasGivenUpCountsOnce`.
