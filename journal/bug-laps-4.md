# laps-4: a young predecessor that is first heard late cancels an announcement

**Found by** a tester, as laps-4. It is open, no fix was tried, and so there is no cost.

**Cause.** [The fix of quorums-2](bug-quorums-2.md) goes by when the log stored the run.

**Left to try.** Trust `watching_since` if the run's clock was in time.

**Test.** None yet.
