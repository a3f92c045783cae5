# history-1: the last probes to return from a shared fault lost their backlog

**Found by** a tester, as history-1.

**Showed.** 12 probes were cut off for 310 s. Two returned 5 s after the rest, and 2,800 flows of each were late.

**Cause.** Control worked the shared fault out afresh at each tick, from the sources that were stuck then. Once under three were left, those were silent, and were passed over at once.

**Fix.** A flow log gives each source that is stuck during a shared fault a `Grace` of `mass-silence`, which only its own advance ends. It travels with the source when its slot moves. While such a source sends no batch, its missing `seq`s stay awaited too.

**Rejected.** A pause of `silence` after the fault, which would break the promised hour for the slowest.

**Cost.** One victim that never returns holds finality for the hour, as three did before. So does a machine that died by itself and was stuck during the fault. Retiring it ends the wait.

**Test.** `TestAVictimOfASharedFaultIsAwaitedAfterTheOthersHaveReturned` in `internal/ingest/flowlog`. `TestProbesThatAreGoneLeaveWithTheirFlowsEvenInAReplay` had left a shared fault on by default while its probe went silent, and now turns it off first.
