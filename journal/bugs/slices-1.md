# slices-1: an endpoint that was taken out and put back in a stop kept its route

**Found by** a test, `TestSourceThatCatchesUpHasNoRouteThatAWatchingOneLacks`, as a hole in the fix of [wharfs-4](wharfs-4.md).

**Showed.** A slice went from two pods to one and back between two snapshots. Both kept their routes throughout. The test found 57 such routes before wharfs-4's fix, and this one after it.

**Cause.** The version in between lost nothing to the next, so it was not kept.

**Fix.** Every version that no snapshot had is kept if its addresses differ from the next one's. The slice's present addresses then date its routes too.

**Cost.** Two additions between two snapshots interrupt the Service's routes for those seconds.

**Test.** That test, in `agent/internal/kube`. It compares a source that sees each edit with one that gets several at once.
