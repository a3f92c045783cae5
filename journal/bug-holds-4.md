# holds-4: a dead run's delayed first request made the live run's `last` count for nothing

**Found by** a tester, as holds-4.

**Showed.** The source stayed active, and settling stood until it was retired or a later run ended. It came with the fix of [join-1](bug-join-1.md).

**Cause.** Runs were ordered only by when they were first heard.

**Fix.** A `last` also ends a run that was heard later, if every request of that run had a `clock` that was behind, and the `last` is in time, was sent after they came, and states no less than the source has.

**Rejected.** Moving a run to the end whenever it states more. The generated histories refuted it at seed 38: a dead run's delayed heartbeat may state more than its successor has.

**Cost.** Without clocks, or if the dead run is first heard after the `last`, it can't be told from a successor, and is awaited. A successor is ended wrongly only if its clock is slow, it has stated no more, and its predecessor is still running.

**Test.** `TestARunThatWasOnlyHeardLateDoesNotOutliveOneThatIsAtWork` in `internal/leases/control`.
