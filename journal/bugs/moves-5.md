# moves-5: a resumed machine still called old data fresh

**Found by** a tester, as moves-5.

**Showed.** A scrape of `/metrics/edges` as a suspended node resumed got `leasemap_watch_up 1` with data 70 s old. When two nodes of five resumed together, a right batch was refused as `future_time`.

**Cause.** Scrapes did not confirm the clock. And one voter's answer confirmed it, though that voter had been suspended too.

**Fix.** Scrapes confirm the clock as questions do. That takes most of the roster's voters, the node itself included if it is one.

**Cost.** A question waits for most voters' answers in place of the first. A node that reaches only a minority of them marks its answers stale.

**Clocks that stay behind.** If most voters' wall clocks stay behind after they resume, so does the cluster's, which is their median. With two real nodes of three 70 s behind, all three called answers that old fresh, and refused right batches as `future_time`. If the machines set their wall clocks as they resume, the first confirmation gives the right time, however many were suspended.

Two clocks that are behind look like one that is ahead, but not to a node that has run throughout. It counts its own ticks, and sees the cluster's clock fall back against them, which one wrong clock can't cause. If that is by over 4 s and a tenth of the time, and its own clock is still ahead, it tells the roster. Every node's answers are then stale, and status names the cause, until the clocks agree again. The roster's record outlasts restarts.

Rejected: going by that node's clock, since all may have been ahead and the others just been set right. And refusing to confirm the clock, which would refuse every batch that carries a right `clock`.

That costs a field in the roster, and stale answers while a fleet that was all ahead is set back one machine at a time.

**Left.** Answers pass for fresh until that node's report is committed, and while it is down. If all nodes are suspended together, or start with clocks that are behind, each one's inputs are those of a sound cluster at an earlier time. Right batches still get `future_time` once the cluster is a minute behind.

**Tests.** `TestAScrapeWaitsForTheClockToBeConfirmed` in `internal/serve/httpapi`, and `TestAVoterThatWasSuspendedTooDoesNotConfirmTheClock` and `TestNodesThatResumeTogetherGoByTheirWallClocks` in `internal/cluster/replica`. On simulated machines, `TestNoAnswerIsFreshWhileMostClocksAreBehindAfterASuspension` and `TestOneWrongClockAtATimeMakesNoAnswerStale` in `internal/node`.

**A witness whose own clock is off.** A tester then found, as zones-3, that a node whose clock had been 3 s fast since its start noticed no lost time. It measured from the last moment at which its clock agreed with the cluster's, and there was none. It now measures from the last at which its clock had its usual skew, which it learns anew when its own clock is set. If such a node restarts while it doubts, it has forgotten that skew, so answers stay stale until its own clock is right too. `TestANodeNoticesLostTimeWhateverItsOwnClockWasSetToBefore` in `internal/cluster/clock` has generated histories of it.
