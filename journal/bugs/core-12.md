# core-12: a probe whose clock was older than all history held finality for ever

**Found by** a tester, as core-12.

**Showed.** Its heartbeats advanced each second, so it was never silent, and they revived it when it was retired.

**Cause.** A statement from before all history counted as an advance.

**Fix.** The node stores every such statement as the least one. It holds windows as before, but never advances.

A clock that is slow but inside history did the same. So a request is refused as `expired` if its `clock` is over an hour slow and lies in final windows, as do all its flows. None of those could count.

**Cost.** A sender whose backlog begins before all history has `silence` to get through that part. Such a probe is told of its clock, but the cluster does not list it, and its flows are not in the late ledger. A clock that is less slow, or that no final window has passed, still holds finality by that much.

**Test.** `TestTimesFromBeforeAllHistoryNeitherHoldNorMarkIt` in `test/e2e`, which fails without the fix. Also `TestAClockThatIsWeeksSlowIsRefusedOnceItsWindowsAreFinal` there.

**Since 0.5.1.** A tester showed both remainders on 0.5.0. A source whose clock is known to be slow, and that is over `silence` behind the closed windows, no longer advances by its requests. So it is passed over, and later windows have `sources_silent`. One that is less far behind catches up within its wait, and still holds finality by what its clock is slow. A backlog from a right clock is awaited as before.

A request that is refused for its clock now marks the present windows with `flows_lost` and `probe_blind`, under the source's name. The source is still not listed, since that would hold finality for a machine that has only just booted. The tests are `TestAProbeWhoseSlowClockKeepsItInClosedWindowsIsPassedOver` in `internal/ingest/flowlog`, and `TestThePresentWindowsAreMarkedWhileAProbeIsRefusedForItsClock` in `test/finality`.

**A regression,** which a tester found as waits-4: a probe whose clock was only 2 s slow was not awaited as it drained an old backlog, and its flows were late. The clock itself must now be that far behind. The first test above covers it.
