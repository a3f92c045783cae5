# klaxons-12: when a root got worse, all its victims paged

**Found by** a tester, as klaxons-12.

**Showed.** db failed 10% of its calls, and took five services down. When it failed all, six paged.

**Cause.** Only the latest rise of the cause was compared with its victims' starts.

**Fix.** [A cause needs calls that link it](../lost-pages.md#4-a-cause-needs-calls-that-link-it).

**Test.** `TestACauseWhoseLevelShiftsGoesOnExplainingItsVictims` in `internal/outage`.
