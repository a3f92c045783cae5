# bugles-2: a rejected victim's calls at another port ended an unready service's outage

**Found by** a tester, as bugles-2.

**Showed.** web's breaker opened, and its direct calls to 9090 were taken for recovery.

**Cause.** A rejected call's port may be only the one that was dialled, so it made no port dark.

**Fix.** It does while the service is unready.

**Test.** `TestARejectedVictimsGoodCallsAtAnotherPortEndNoOutageOfAnUnreadyService` in `internal/outage`.
