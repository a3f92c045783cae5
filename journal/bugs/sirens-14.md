# sirens-14: a busy port's partial outage hit other ports' callers, and views disagreed

**Found by** a tester, as sirens-14.

**Showed.** Over 30 minutes, the answer about the gateway had one needless victim, and the list of all edges two.

**Cause.** That of [sirens-8](sirens-8.md). The list of all edges also dated fewer routes' earlier outages.

**Fix.** The same, and every view dates the same routes.

**Cost.** That list reads the series of each route with five failures.

**Test.** That of sirens-8.
