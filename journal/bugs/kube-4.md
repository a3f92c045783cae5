# kube-4: a Service that was switched to absent pods stayed with the old service

**Found by** a tester, as kube-4.

**Showed.** Rejected calls to a Service that selected `green` were final as failed calls to `blue`.

**Cause.** The owner on record was kept whatever the selector.

**Fix.** The record has a hash of the selector, and counts only under the same one. So do the routes of the Service's node ports. Pods with no address name the owner if there are no others.

**Cost.** None.

**Test.** `TestServiceKeepsItsOwnerOnlyUnderOneSelector` in `agent/internal/kube`, which the code without the fix does not pass.
