# limits-2: one valid lease request stopped every node for minutes, at each restart too

**Found by** a tester, as limits-2. Reading the rest of `Apply` found its twins.

**Showed.** 50,000 copies of an acquire that differed in `name` stopped the control log for over 5 minutes. 100,000 rival claims on one address stopped it for 74 s.

**Cause.** Work that grew with the square of a request: comparing copies, deciding among the claims that hold, judging late copies, finding a release at a cut, listing a backend's ports, ending stale leases and routes after a restore, and inserting leases, routes or readiness in falling order.

**Fix.** A request's copies of one event get the greatest of their labels before it is proposed, so one is stored. A walk over a batch remembers crowded events and addresses (`copies.go`). Many claims are decided by five witnesses, found in ordered sets (`witnesses.go`). Routes and readiness are sorted once for each request, and a history that has been shifted too often is made again. Every entry stores the records that it did, so those of 0.4.0 replay to the same verdicts and archives.

**Cost.** One more pass over a request, with a map, on the node that takes it.

**Tests.** `TestNoRequestCostsTheSquareOfItsEvents` in `internal/leases/lease`: without the fix, six of its scenes ran for over 60 s, against 1 to 3 s. `TestWitnessesDecideAsAllTheClaimsDo` and `TestAnEarlierReleasesEntryStoresEachSetOfLabelsOnce` check that the results are the same.
