# kube-21: a pod whose name was cut took another Deployment's name

**Found by** a tester, as kube-21.

**Showed.** The calls of `…-write` were final as those of `…-read`.

**Cause.** Pods that shared their first 58 bytes were taken for siblings.

**Fix.** If a name may have been cut before its hash, only pods with the same labels are siblings, and the cut text is never a service's name. The first attempt still trusted a name that was cut just after a `-`, which reads as a DaemonSet's; the tester's script showed that.

**Cost.** Such a pod with no sibling is named by its `app` label, or by its own name.

**Test.** Cases in `TestAddressesAreNamedAlikeWhicheverNodeReports` in `internal/tools/records`, which fails without the fix. One older case there expected two pods with no labels to be siblings, which is the bug; they now have labels.
