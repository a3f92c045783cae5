# lamps-7: a victim paged as a second root when one of its callers ended

**Found by** a tester, as lamps-7.

**Cause.** The fix of [bugles-18](bugles-18.md) compared shares of different callers.

**Fix.** It compares those that still call.

**Test.** `TestAnOutageIsNoWorseForALessHurtCallersEnd` in `internal/outage`.
