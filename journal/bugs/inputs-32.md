# inputs-32: a large lease request never got through a slow link

**Found by** a tester, as inputs-32.

**Showed.** Eight calls of 15 s all failed, for a request that takes 7 s.

**Cause.** Timeouts allowed for 2 MB/s, and grew too slowly within one call.

**Fix.** After one timeout they allow for 100 kB/s, then 50, then 25. Keeping the patience between calls was rejected: a caller with a short deadline would never leave a hung node.

**Cost.** A large request that meets a second hung node waits longer: 10 s more for each MB.

**Test.** `TestALargeRequestSoonGetsTheTimeThatASlowLinkNeeds` in `client`.
