# paths-8: a pause of a second lost the calls of open connections

**Found by** a tester, as paths-8.

**Showed.** A pooled connection's call was missing after its probe was paused for 2 s, with `flows_lost`.

**Cause.** The kernel stamps no packet at the hook where TCP is sampled, so a sample that had waited had no time.

**Fix.** A gate copies one received segment in each 100 ms for its stamp. Every received sample then follows a stamp that is at most that much older. [The design](../probe-checks.md) has what else was tried.

**Cost.** One more lookup for each received segment, not measured.

**Test.** `TestRepeatsThatWaitedKeepTheirTimes`.
