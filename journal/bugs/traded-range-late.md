# traded-range-late: a range that changed hands gave a needless `lease_too_late`

**Found by** a test. `TestCallsKeepTheirNamesWhenRegionsTradeRanges` failed once under the race detector, and passed in 40 repeats.

**Cause.** A region exports the times in which its range has no owner as nobody's, but not those that another holder's copy covers. When that copy came to it later, it took its own claim back. A third region may have fixed that time already.
That this was the failed run's cause is by reading. The test below gives the same verdict every time.

**Fix.** A follower revises a whole range that stays nobody's only from its own progress on.

**Test.** `TestOnlyARegionsOwnLeaseOfItsRangeCanBeTooLateForAFollower` in `internal/region`.
