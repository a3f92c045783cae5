# spools-10: a client sent its flows to another cluster that took a dead node's address

**Found by** a tester, as spools-10.

**Showed.** Acknowledged flows were in that cluster, though both seeds were healthy.

**Cause.** An address that had once led to the cluster was trusted as a seed is.

**Fix.** Requests to any address but a seed name the cluster, for as long as another node has not failed.

**Cost.** After a restore the client needs a seed's routing, or must have tried every node. While its whole cluster is down it still follows a known address, since that is what a restore looks like.

**Test.** `TestAKnownAddressIsToldItsClusterWhileAnotherNodeStands` in `client`.
