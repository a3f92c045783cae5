# record2-5: a node whose links pass only small packets stays ready and stores nothing

**Found by** a tester, as record2-5.

**Showed.** A balancer kept a probe on it, and 77 of 89 batches were late.

**Cause.** A node that heard most of its peers was ready.

**Fix.** It must also have applied some of the control log lately, unless the cluster is dormant. Otherwise it fails `/readyz` and sheds its streams, as one that is cut off does. A sender that has only that node's address is still passed over.

**Cost.** If control stands still for 25 s on all nodes, all fail `/readyz`.

**Test.** `TestANodeThatHearsTheOthersAndStoresNothingIsNotReady`.
