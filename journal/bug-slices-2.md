# slices-2: a slice that was emptied in two unseen steps kept all its routes

**Found by** a test, as slices-2.

**Showed.** It listed two services, then one, and then none, between two snapshots. The port led to both, and for a source that watched, only to the last.

**Cause.** Only an endpoint that was added in such a version ended the record.

**Fix.** So does one that is taken out, if the record has several backends.

**Cost.** That port has no route until it has endpoints again.

**Test.** Seeds 106 and 132 of `TestSourceThatCatchesUpHasNoRouteThatAWatchingOneLacks` in `agent/internal/kube`. Its first 300 seeds pass.
