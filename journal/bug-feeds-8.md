# feeds-8: a dead node took its address back as it was marked unreachable

**Found by** a tester, as feeds-8.

**Showed.** A static line got a dead node's address before the node was `Unknown`. From the mark on, calls were final as the node's.

**Cause.** To stop being until released, the lease was acquired again at the present, which ended the line's.

**Fix.** The source asks about its nodes' addresses every fifth round. At the mark it releases one that another source claims. Otherwise it dates the new acquire at the stated progress, so that a successor that it has not yet heard of ends it.

**Cost.** The nodes' addresses in every fifth heartbeat. A source that first sees a node when it is already `Unknown` still acquires its address at the present.

**Test.** `TestDeadMachineEndsNoLeaseOfItsSuccessor` in `agent/internal/ledger`.
