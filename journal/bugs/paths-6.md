# paths-6 and paths-9: a host did not follow calls to or from its probed guests

**Found by** a tester, as paths-6.

**Showed.** A call that the host masqueraded to a guest's published port ended at that guest (paths-6). A host that masqueraded a guest's call to another machine's port was a possible caller of the container (paths-9).

**Cause.** The host followed only the calls that it counted, and none to its own guests.

**Fix.** It follows a call to a guest that has a probe. It also follows any call that it masquerades, for the translated witness alone. [The design](../probe-checks.md) has what else was tried.

**Cost.** More calls wait for the cluster.

**Test.** `TestCallsAreFollowedThroughPublishedPortsOfAndFromProbedGuests`.
