# admin-3: a gateway's callers were not hit when its relays were rejected at a front

**Found by** a tester, as admin-3.

**Showed.** The gateway's row had no `behind`, and its callers were well in every view.

**Cause.** Only edges that ended at the front were matched, and a routed edge ends at the backend.

**Fix.** A relay to a front carries the edges that go on to the front's backend. Every question reads the fronts of what its edges are relayed to.

**Cost.** Up to two more readings where such fronts exist.

**Test.** `TestEveryViewFollowsFrontsAndProxiesToTheirBackend` in `test/e2e`.
