# first-page: a new cluster pages for nothing in its first two minutes

**Found by** a run at the fleet load, in which the gateway and a tenth of the services died 50 s after the first flow.

**Showed.** No scrape had an outage. On one machine, a service that died 15 s after a new cluster's first flow paged after 92 s, and after 22 s if the flows had begun 5 minutes earlier. `leasemap_failing_up` was 1.

**Cause.** The judge makes a path only from a settled window, so that no ghost has one. With inferred progress, the first window settles after 110 s.

**Not fixed.** Commit 1b9e5b9c let an open window make a path in the first 2 minutes of history, if most of its calls got through, and that service paged after 20 s. But ghosts then became victims, and the fault test across regions failed with `victims-true` in 3 of its first 6 runs. So it was undone. A service that has no path at all could be judged by the sum of its open calls, but its addresses' owners are then unsettled too.

**Test.** `test/known/brinks/first-page.py`, which is expected to fail.
