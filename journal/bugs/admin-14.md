# admin-14: the manual's recipe for `recompute` after a retirement left out routes

**Found by** a tester, as admin-14.

**Showed.** Every window after the retirement differed.

**Cause.** Retiring now ends a source's `until_released` routes too, and the manual named only leases.

**Fix.** The manual says to add a route with no backend.

**Cost.** None.

**Test.** None; only the manual has changed. The tester's script passes with that step added.
