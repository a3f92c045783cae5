# heirs-13: an endpoint that was listed anew in a long stop led to its former pod

**Found by** a tester. It came with the fix of [nets-5](nets-5.md), and no release has it.

**Showed.** db moved, and newdb took its address and its place in the slice. The calls that were rejected for newdb were db's outage.

**Cause.** The slice had the same address before and after the stop, so its entry kept db.

**Fix.** An entry forgets its service if another's pod has the address, and the slice may have been written since that pod was made.

**Cost.** A dead pod's service loses its route if the slice was only rewritten after the next tenant came.

**Test.** `TestEndpointThatMayHaveBeenListedAnewForgetsItsFormerPod` in `agent/internal/kube`.
