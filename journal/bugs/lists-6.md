# lists-6: an agent's upgrade brought back a route that had been overridden

**Found by** a tester, as lists-6.

**Showed.** Under 0.4.0 a route that was sent by hand overrode the agent's. After the agent's upgrade, the old backend was final.

**Cause.** 0.4.0 stored routes with no source, so an upgraded agent says its own again as promises. That later event ended the override.

**Fix.** If a source's first promise for a port repeats a route that 0.4.0 stored, the lease table repeats the plain route that stands, at the same instant. The two disagree, so the port has no route. Repeating the first event was rejected: 0.4.0's directory lacks its time, and a wrong one marks history late. So was saying nothing, since one cluster's next change would then hold for all.

**Cost.** The override no longer gives a route until one of the two changes. An agent's route that left retention after it was overridden is not recognised, and ends the override.

**Test.** The lease table's `TestUpgradedSourceDoesNotEndTheRouteThatOverrodeItsOwn`, and `TestUpgradeSaysARouteAgainWithNoGap`. Each fails without the fix.
