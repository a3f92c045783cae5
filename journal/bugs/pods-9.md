# pods-9: deleting one Service took an outside address from a static line

**Found by** a tester, as pods-9.

**Showed.** Two Services listed an address that a line had taken over. One was deleted, and the line's 18 calls went to the other.

**Cause.** The address changed both its workload and its owner, so the claim got a new `since`.

**Fix.** A front that had listed the address before the last snapshot goes on with the `since` of the claim that it replaces.

**Cost.** None.

**Test.** `TestEndpointIsNoYoungerForAChangeOfTheServicesThatListIt` in `agent/internal/kube`.
