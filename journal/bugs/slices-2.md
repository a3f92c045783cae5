# slices-2: a slice that was emptied in two unseen steps kept all its routes

**Found by** a test, as slices-2.

**Showed.** It listed two services, then one, and then none, between two snapshots. The port led to both, and for a source that watched, only to the last.

**Cause.** Only an endpoint that was added in such a version ended the record.

**Fix.** A version that takes some out ends the routes to the services that it no longer lists. Ending them all caused [darns-5](darns-5.md).

**Cost.** None.

**Test.** Seeds 106 and 132 of `TestSourceThatCatchesUpHasNoRouteThatAWatchingOneLacks` in `agent/internal/kube`. Its first 150 seeds pass.
