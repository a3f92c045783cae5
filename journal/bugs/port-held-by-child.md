# port-held-by-child: a port that had been found free was in use

**Found by** a test. `TestAnOldCopyOfTheDirectoryIsRefused` once could not listen at the port that it had reserved.

**Cause.** The search tries a port by listening. A process that starts at that moment shares the socket until its exec, and so holds the port after it is closed. That this was the failed run's cause is by reading.

**Fix.** The socket is shut down first, which holds for all that share it. Holding Go's `ForkLock` was tried, and still failed 1 of 40 runs.

**Test.** `TestAPortThatWasTriedIsFreeWhileProgramsStart` in `internal/tools/local` failed 5 of 5 runs before, and none of 200 after.
