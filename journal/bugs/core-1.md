# core-1: a node that had been suspended ran on an old clock

**Found by** a tester, as core-1.

**Showed.** A node's machine stood still for 65 s, clocks and all. For up to a second afterwards it refused valid data as `future_time`, called old answers fresh, and marked right clocks as skewed.

**Cause.** The cluster's clock is kept as an offset from the uptime. A machine can't tell by itself that its uptime has stood still.

**Fix.** Whatever would be wrong on a slow clock first waits for a round trip to a voter of the roster: every question, and each write that seems to be in the future or to have a fast clock. Those that wait together share one. If that voter's own clock and its word for the cluster's have both leapt ahead, the node takes the word and drops its other samples. So one answer is enough, even beside a dead voter, whose sample would otherwise have held the median back. Answers that were shared before the leap are not given after it.

If no voter answers in a second, such writes get 429 and answers are stale, without further waiting, until one does.

**Rejected.** Answering 429 until the next sample: after a suspension the last sample seems recent. Going by a leap in the word alone: when all clocks are set back, nodes would pass the old time to each other.

**Cost.** Each question takes a round trip to the nearest voter, or two if one is under way. The first on a node that is cut off waits a second, and that node is stale from then on, where it had five. A suspension of under 0.7 s is made up only by the next samples.

**Test.** `TestANodeThatWasSuspendedDoesNotCallThePresentTheFuture` in `internal/node`, `TestAClockThatIsConfirmedHasMadeUpForASuspension` in `internal/cluster/replica`, and `TestAQuestionWaitsForTheClockToBeConfirmed` in `httpapi`.
