# feeds-8: a dead node took its address back as it was marked unreachable

**Found by** a tester, as feeds-8.

**Showed.** A static line got a dead node's address before the node was `Unknown`. From the mark on, calls were final as the node's.

**Cause.** To stop being until released, the lease was acquired again at the present, which ended the line's.

**Fix.** The source asks about its nodes' addresses every fifth round. At the mark it releases one that another source claims. Otherwise it dates the new acquire at the stated progress, so that a successor that it has not yet heard of ends it.

**Then.** A node that was already `Unknown` when first seen, or a pod on one, still took its address. The source now asks first, and leaves it to a rival.

**Cost.** The nodes' addresses in every fifth heartbeat. A node that is first seen as `Unknown` while the map does not answer still takes its address.

**Test.** `TestDeadMachineEndsNoLeaseOfItsSuccessor` in `agent/internal/ledger`. Also `TestHolderThatIsDeadWhenFirstSeenEndsNoLease` in `agent/internal/ledger`.

**Later.** [Claims](../agent-claims.md) replaced this fix, and closed what it had left.
