# oncall-24: a partial outage among quiet callers never raised an alarm

**Found by** a tester, as oncall-24.

**Showed.** One pod of four was dead for 20 minutes. Each of 40 callers had one or two failures in 30 s, so none was ongoing.

**Cause.** A row needed five recent failures, or most, before any other evidence was read.

**Fix.** If 5% of its recent flows failed, its own last 5 minutes decide, at the highest usual share. So does its peers' outage, if it has failed more than once.

Rejections at a front were left out at first, since a front was thought to reject all calls or none. One machine's stale rules reject some. They now count if their target is certain (`TestAPartialOutageAmongQuietCallersShowsAtAFrontAndAtAProxy`). A proxy's refusals were already on its edges, in any window in which it relayed.

A range of which under 5% failed still had no row for them, since rejections were dropped before they were weighed. One with recent failures is now kept until then (`TestALongRangeHidesNoPartialOutageAtAFront`).

A proxy's refusals in a window in which it relayed nothing were the last to be left out. They now count as a front's do, if its failing ports had half of its flows in the last 5 minutes, and over nine tenths of its failing callers' good calls were followed to a backend. Otherwise the port may be its own, and [a scraper's refusals](davits-2.md) must not page for the backend. That takes two more readings when calls have just failed at a proxy (`TestGeneratedRefusalsAtAnIdleProxyPageForItsBackendOnlyFromItsMainPort`, in which all five outages missed their page before).

**Left.** A proxy that pools its connections, or often calls DNS, does not meet the second condition. Nor does one behind another middlebox. So the fix is narrow: of 180 random partial outages, most at such proxies, 77 were ongoing as their history ended, against 76 before it and 105 without that condition. A caller's refusals may also be split between a row on its edge and one at the proxy. The first is judged without the second's failures, and in one of 240 random histories it was ongoing in 5 minutes and not in 28. Letting it go by their sum in the long range mended that history and broke another, so it was not kept.

**Cost.** A pair with one stray among under 20 recent flows now needs its last 5 minutes, which the default range has already.

**Test.** `TestGeneratedIncidentsAreToldAsTheyHappened` in `test/e2e`, which fails without the fix.
