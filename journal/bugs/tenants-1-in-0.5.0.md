# tenants-1, tenants-7: a predecessor's `last` cancelled the wait for an announced probe

**Found by** testers, as tenants-1, ledger-5 and disks-5 (the `last` comes after the announcement), and tenants-7 and ledger-11 (a copy of it does). A reading found the first too, as lead 7 of the design review.

**Showed.** A replaced probe was listed as `ended`. Windows became final without its successor, with no notice, and the successor's flows were late. A successor of a run that had crashed and been passed over was not awaited either.

**Cause.** An announcement was an event, which counted only if the source had stopped at that moment. Declaring forgot the source's progress, so a copy of the old `last` was news.

**Fix.** The announcement stays `Due` on the source until its run has reported. Whenever the source ends or falls silent before that, it is declared from the announced time. A request that adds nothing to a run that is over leaves a declared source as it is, which also covers `sources declare`.

**Rejected.** Giving the source a new silence period at each announcement. A probe that keeps being restarted and never reports would hold its first window for ever.

**Cost.** Version 6 of the flow log's format. A run that began over 10 s before its own announcement's `since`, and ends within `silence` of it, is taken for the predecessor: the source is awaited, and then gets a notice. A probe that keeps restarting without reporting keeps finality about `silence` behind.

**Tests.** `TestAnAnnouncedRunIsAwaitedWhateverItsPredecessorSends`, on 500 generated orders, and the others in `internal/ingest/flowlog/expected_test.go`.

**Two announcements.** A tester found, as waits-5, that the earlier of two held nothing if the `last` came after both, or if they came in the other order. The source now keeps the earliest time that is still due. An overtaken one counts only within `silence` of the latest, or repeating it would hold windows for ever. The tests are `TestTheEarlierOfTwoAnnouncedRunsIsAwaitedInEveryOrder` and `TestRepeatingEveryAnnouncementHoldsNoWindowForGood`.
