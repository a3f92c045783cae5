# kube-9: a route that was just set held through a gap

**Found by** a tester, as kube-9.

**Showed.** The source stopped just after sending a route. Calls after a later rollout followed it.

**Cause.** The removal was dated at the last known time, which was before the route's own.

**Fix.** The book keeps each port's recent changes, and a removal comes after each that set a route.

**Cost.** None.

**Test.** `TestRouteThatWasJustSetDoesNotSpanAGap` in `agent/internal/kube`, which the code without the fix does not pass.
