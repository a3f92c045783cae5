# judge-never-arrives: a judge that was slower than the clock showed nothing

**Found by** [a run at the fleet load](../where-the-fleet-breaks.md#one-load-at-a-time), in which the gateway and a tenth of the services died together.

**Showed.** Every region's view stood still for 80 to 100 s, though its judge was at work. Most scrapes lacked the gateway's page.

**Cause.** A pass was shown only once it had reached the present. If a window takes about 10 s to judge, none does, and one failed read dropped all that it had judged. That is by reading, and a simulated clock shows it.
The judge's node also encoded its view again for each node that copied it, which took a fifth of a core.

**Fix.** A pass that has taken 3 s is shown as far as it has got, and the next goes on from there. Its view is as of that window's end, so answers say that they are stale. A new leader's first pass ends at what was the present as it began. A view is encoded once.

**What is left.** The fleet load was not played again. The judge is no faster, so such a page is late by what it trails. Questions between regions still carry all victims of a dead gateway, which took a quarter of all CPU time in that run.

**Test.** `TestAJudgeThatIsSlowerThanTheClockShowsEachWindowThatItHasJudged` in `internal/outage/judge`.
