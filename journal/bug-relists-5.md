# relists-5: two delayed requests of a dead run brought an ended source back

**Found by** a tester, as relists-5. It was in no release.

**Showed.** They arrived 4 s apart, with clocks 1 s apart, and the successor ended the source between them. The source was then awaited, and settling stopped.

**Cause.** A run was proven alive by the arrivals of its requests alone.

**Fix.** Its own `clock` must have moved on by 3 s too, unless it repeats the request that was last refused. A sender that retries one body unchanged would else be refused for ever.

**Tried.** Acknowledging the second request without bringing the source back. A slow successor was then acknowledged and not awaited, which an existing test caught.

**Cost.** Two clocks for each run. A dead run still looks like a live one with a slow clock if its delayed requests have one clock, or clocks 3 s apart or more.

**Test.** `TestRequestsThatOnlyArriveFarApartProveNoRun` in `internal/leases/control`.

## A regression: an unchanged retry was refused for ever

**Found by** the script of [holds-4](bug-holds-4.md), which timed out. It was in no release.

**Cause.** A node moves a request's `clock` on by the time that it took to read the body. So two copies never had one clock, which the test in control could not see.

**Fix.** Clocks within 100 ms of each other count as one. That widens the dead run's likeness by as much.

**Test.** `TestASlowSuccessorThatRetriesOneBodyIsAcknowledged` in `test/e2e`, which fails without it.
