# cords-5: an outage ended when its busiest caller gave up

**Found by** a tester, as cords-5.

**Showed.** A service died behind a gateway. A job with three quarters of its calls stopped 30 s later, and the other caller looked healthy.

**Cause.** To tell an outage from a job that ends beside health checks, `isNeeded` wanted the callers that *still* call to have made a third of the calls. So the evidence expired while the outage went on.

**Fix.** A caller also counts if it kept its pace for 30 s after the relay stopped, for as long as the service has no address or no ready workload. A [first version](sirens-1.md) asked for less.

**Found on the way.** The generated incidents showed the reverse mistake. A job that had ended in the last 100 s, or had closed its connections then, counted as going on, and its idle service was briefly `not_relayed`. A busy caller now needs two windows after the stop.

**Left.** Two histories have the same flows if the busy callers leave within 30 s, or the service keeps its leases. In one the service died, and the caller that stays is a victim. In the other a job ended, and the middlebox answers that caller itself. Nothing pages.

**No all-clear.** Such a stop used to look healthy. It now gets the warning `not_relayed`, which says that flows can't decide, if the service has no address or is unready, or if a route's relays had matched the calls that go on. The same holds for [pagers-7](pagers-7.md), [legs-1](legs-1.md), [legs-3](legs-3.md) and [rolls-8](rolls-8.md). A first try also warned if the leavers had kept their pace, and so warned for a day of a service that had recovered. A service that is scaled to nothing behind health checks gets the warning too. `TestGeneratedStopsThatFlowsCannotDecideWarnOnlyWithASignAndNeverPage` in `test/e2e` fails without this.

**Cost.** One more reading of three windows for each leg that has stopped, and a pass over the leases in memory once its callers have left. A past range has no such verdict once the service has long been back. A dead service goes on paging while only a health check of its middlebox is left.

**Test.** `TestGeneratedOutagesLastWhileCallersGiveUpAndLookupsEnd` in `test/e2e`, which fails without the fix.
