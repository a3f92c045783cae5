# stewards-5: a lower retention deleted late requests without `--yes`

**Found by** a tester, as stewards-5.

**Showed.** Two days of an old access log came to a live cluster. `settings set retention 1d` exited with 0, spoke of no deletion, and all 2,880 requests were gone.

**Cause.** A shard's inventory listed only its flows. It left out requests, witnesses, undirected and parked rows, unless they were in a file.
So `fine-retention` and `history-budget` were judged without them too, and the node's log did not tell of their deletion.

**Fix.** The inventory and the log walk the list of every class, which is the one that expiry drops from.

**Cost.** The guess at the bytes of windows that have no file yet is higher, so a budget that only just fits may need `--yes`.

**Test.** `TestTheInventoryHasTheHoursOfEveryClassOfRows` and `TestADeletionOfLateRequestsAloneIsLogged` in `internal/count/shard`.
