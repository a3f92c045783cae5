# rulings-1: one stray rejection of a pooling load balancer was a total outage

**Found by** a tester, as rulings-1. It came with the fixes of [fronts-2](fronts-2.md) and [verdicts-6](verdicts-6.md); 5e27ad3 does not have it.

**Showed.** A false page (A13, M2). One of lb's 1,500 relays was rejected at gw's front, and orders had a ratio of 1.

**Cause.** The flows of the edges to other backends were taken from the relay's. Edges count first hops, which outnumber pooled relays, so nothing was left.

**Fix.** Hops into a gateway have a port. The good flows to the ports that lead elsewhere are taken instead. Scaling by the edges' share would have been an estimate.

**Cost.** Two readings of hops, if a relay failed at a gateway's front.

**Test.** `TestPooledRelaysToTheSamePortGotThrough` in `internal/query`.
