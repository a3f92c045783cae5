# heirs-10: after an upgrade, a pod that leaves a hand-written slice keeps its route

**Found by** a tester, as a hole in the fix of [nets-6](nets-5.md).

**Showed.** A slice had a pod and an outside host at the upgrade from 0.5.0. The pod was taken out, and still got the Service's rejected calls.

**Cause.** 0.5.0 recorded no endpoint's pod, so the host might be a dead pod's address, and kept the port's routes for ever.

**Fix.** An endpoint accounts for the record only until its port has a live backend beside it.

**Cost.** If that endpoint was a dead pod's, its slice's other ports lose the route to that pod's service.

**Test.** `TestHostOfAnUpgradedSliceKeepsNoRouteOfAPodThatWasBesideIt` in `agent/internal/kube`. `test/known/pods/left-open.py upgraded-slice` no longer shows it.
