# relists-5: two delayed requests of a dead run brought an ended source back

**Found by** a tester, as relists-5. It was in no release.

**Showed.** They arrived 4 s apart, with clocks 1 s apart, and the successor ended the source between them. The source was then awaited, and settling stopped.

**Cause.** A run was proven alive by the arrivals of its requests alone.

**Fix.** Its own `clock` must have moved on by 3 s too, unless it repeats the request that was last refused. A sender that retries one body unchanged would else be refused for ever.

**Tried.** Acknowledging the second request without bringing the source back. A slow successor was then acknowledged and not awaited, which an existing test caught.

**Cost.** Two clocks for each run. A dead run still looks like a live one with a slow clock if its delayed requests have one clock, or clocks 3 s apart or more.

**Test.** `TestRequestsThatOnlyArriveFarApartProveNoRun` in `internal/leases/control`.

## A regression: an unchanged retry was refused for ever

**Found by** the script of [holds-4](holds-4.md), which timed out. It was in no release.

**Cause.** A node moves a request's `clock` on by the time that it took to read the body. So two copies never had one clock, which the test in control could not see.

**Fix.** Clocks within 100 ms of each other count as one. That widens the dead run's likeness by as much.

**Test.** `TestASlowSuccessorThatRetriesOneBodyIsAcknowledged` in `test/e2e`, which fails without it.

## Two different requests with one clock

**Found by** its script in `test/known`, and for a node that had stalled by a reading.

**Cause.** Any request with a refused one's clock passed for its retry. A stalled node gives every request one mark for a clock, and any true clock was 3 s past that mark.

**Fix.** A retry must also have the `complete_before` of the refused request, [unless both have the mark](davits-6.md), and no clock has moved on from the mark.

**Cost.** Two more times for each run. A live run whose first request was held up needs one more retry, or 3 s.

**Test.** `TestOneClockMakesNoRetryOfADeadRunsNextRequest` in `internal/leases/control`, which fails without it.

**Why the rest stays.** The script now sends one request twice. That is also what the live successor of `TestASuccessorThatWasAcknowledgedIsAwaitedHoweverLongItIsQuiet` sends, whose events are too late unless it is awaited. A dead run's requests with clocks 3 s apart are likewise a slow successor's. A hold that `leasemap sources` shows, and that retiring ends, is the lesser harm.
