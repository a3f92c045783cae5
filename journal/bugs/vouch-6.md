# vouch-6: a lease file with an old, ended row could not be imported again

**Found by** a tester, as vouch-6, in checking the fix of backup-2.

**Showed.** A lease file with an ended row from before all history is refused with `expired`, so after a restore its lasting leases are unattributed until it is edited.

**Cause,** from the tester's reading. `tryOldEvents` sends the old rows, and their refusal stops the import.

**Fix.** After that refusal the import asks who has held each such address since history began (`past.go`). It leaves out the old events
of leases that had ended by then, and the old acquire of a lease that the cluster has as over, and says how many.
So it does with a route that a later row of its source replaced before history began.

**Rejected.** Skipping them unasked. If the cluster had a row's start and lacked its end, the previous tenant would hold on in silence.
That file is still refused, and so is one whose address is contested as history begins.

**Cost.** One question for each address with an old event, only after a refusal. It takes a token that can read.

**Test.** `TestRowsFromBeforeAllHistoryAreLeftOutIfTheyWouldChangeNothing` and `TestARouteThatWasReplacedBeforeAllHistoryIsLeftOut` in `internal/tools/importer`.

**A remainder.** An old route that was removed, or that a row of another command had replaced, still refused its file, since no question shows a port's routes. The cluster now takes those two as it takes a repeat, if the port has no claim and nothing older that they could end. Entries of 0.5.0 are refused as they were. The test is `TestAnExpiredRouteIsTakenOnlyIfItWouldChangeNothing` in `internal/leases/lease`, which fails without the fix.

An old route without its removal is still refused, and must be: the cluster has forgotten both, so it may as well be one that holds and was never imported.
