# first-page: a new cluster paged for nothing in its first two minutes

**Found by** a run at the fleet load, in which the gateway and a tenth of the services died 50 s after the first flow.

**Showed.** No scrape had an outage. On one machine, a service that died 15 s after a new cluster's first flow paged after 92 s, and after 22 s if the flows had begun 5 minutes earlier. `leasemap_failing_up` was 1.

**Cause.** The judge made a path only from a settled window, so that no ghost has one. With inferred progress, the first window settles after 110 s.

**Fix.** In the first 2 minutes of history, an open window makes a path too, if most of its calls get through. That service now pages after 20 s. Final verdicts are as before.
Ending that as the first window settles would be simpler, but would take back the page of a caller that began a window later. Summing a new service's open calls at any time would page for the failures of its address's next tenant.

**Cost.** In those minutes, a ghost whose calls get through and then fail can be a provisional victim. The judge's book has one more field, which 0.6.0 drops.

**Tests.** `TestAnOutageShowsBeforeTheFirstWindowHasSettled` in `internal/outage/observe`. The script that showed it passed too, and is deleted. `TestOpenWindowsNameTheServicesWhoseNewCallersFail` now begins after history's first windows.
