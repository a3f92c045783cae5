# lists-1: an agent's listing ended another source's route

**Found by** a tester, as lists-1.

**Showed.** A route that was sent by hand disagreed with the agent's. After a restore the agent's outdated backend was final.

**Cause.** The listing gave the route a new time, and any later event ends a plain route.

**Fix.** The listing repeats the first event, as in [pods-2](bug-pods-2.md).

**Cost.** None. A source that was retired, renamed or lost its directory, or is started at a map that does not know it, makes new events. Those end a plain route, as a new source's do.

**Test.** `TestListingRepeatsEachRoutesOwnEvent`. Each fails without the fix.
