# fronts-10: calls rejected at a gateway's front are listed only for the gateway

**Found by** a tester, as fronts-10.

**Showed.** Wrong answer, a false all-clear; documented in answers.md; an ordinary fault. The gateway has one route, and the backend's answer, radius and metrics show no victim. 7dcf193 and 0.4.0 too. Control: they fail at the gateway's address.

**Cause.** `findInFront` follows only proxies.

**Fix.** None has been tried.

**Cost.** None.

**Test.** Its script in `test/known`, which is expected to fail.
