# holds-4: a dead run's delayed first request made the live run's `last` count for nothing

**Found by** a tester, as holds-4.

**Showed.** The source stayed active, and settling stood until it was retired or a later run ended. It came with the fix of [join-1](join-1.md).

**Cause.** Runs were ordered only by when they were first heard.

**Fix.** A `last` also ends a run that was heard later, if every request of that run had a `clock` that was behind, and the `last` is in time, was sent after they came, and states no less than the source has.

**Rejected.** Moving a run to the end whenever it states more. The generated histories refuted it at seed 38: a dead run's delayed heartbeat may state more than its successor has.

**Cost.** Without clocks, or if the dead run is first heard after the `last`, it can't be told from a successor, and is awaited. A successor is ended wrongly only if its clock is slow, it has stated no more, and its predecessor is still running.

**Test.** `TestARunThatWasOnlyHeardLateDoesNotOutliveOneThatIsAtWork` in `internal/leases/control`.

**Since 0.5.1** a `last` ends no successor that has been acknowledged. A tester showed the remainder on 0.5.0: with a clock 3 s slow the successor was ended, and the previous tenant kept a final flow. The fix is from the work that was set aside.

- For leases, a new run whose clock is behind is refused for 3 s while another is at work. Only a live sender sends again, so every acknowledged run is awaited. Awaiting every such run would let one delayed request hold settling for good, and awaiting it for a minute lost the events of a job that reports seldom.
- For flows, the source ends, and such a run holds its own windows for `silence`. Letting no `last` end it made the source's state depend on the order of its requests.

That costs such a lease run 3 s as it starts. If a probe whose clock is slow is killed, starts again and sends `last`, finality waits until `silence` after the kill. The tests are in `successor_test.go` of `internal/leases/control` and of `internal/ingest/flowlog`, and `TestASourceStandsTheSameInEveryOrderOfItsRequests` there.

`zones/senders.py slow-and-restarted` in `test/known` shows that wait, and is expected to fail.
