# feeds-1: a departed pod's blanks ended another source's lease for good

**Found by** a tester, as feeds-1.

**Showed.** A node died, and a static line got the address of one of its pods. Once the pod was collected, calls to the new machine were final as `internet`.

**Cause.** Blanks are acquires, and any acquire ends the earlier leases that are not until released.

**Fix.** The source asks the map in each round about the addresses of pods on unreachable nodes, and begins no blanks for time in which another source claims one. A node that is deleted while unreachable stays so for its pods. A static line also takes its address back (feeds-7). A claim that ends nothing was rejected, as it needs a new rule in every part that resolves owners.

**Then.** Blanks still ended a plain lease that was in conflict with a pod on a live node. The source now asks about the address before it takes in such an end. If there is a rival, the pod's own lease goes on in place of the blanks, so the two claims stay.

**Cost.** Up to 50,000 addresses in each heartbeat while nodes are down. One more request in a round in which a pod goes at an unknown time. Blanks still end a plain lease if that request fails, if only a new list shows that a pod on a live node has gone, or if they are for time in which another pod may have had the address. That a deleted node was unreachable is forgotten at a restart.

**Test.** `TestPodOnADeadMachineEndsNoLeaseOfItsSuccessor` in `agent/internal/ledger`, and `TestPodOfADeadNodeStaysInDoubtWhenTheNodeIsDeleted` in `agent/internal/kube`. Also `TestPodThatGoesAtAnUnknownTimeEndsNoRivalsLease` in `agent/internal/ledger`.

**Later.** [Claims](../agent-claims.md) replaced this fix, and closed what it had left.
