# history-2: behind a load balancer, probes stayed on a cut-off node

**Found by** a tester, as history-2.

**Showed.** One node of three was cut off from its peers, and the balancer still reached it. Its probes stored nothing for the whole cut, were passed over as silent, and their backlog was late.

**Cause.** `/readyz` stayed 200 for the life of the process. The node's refusals came in time, so the client kept its connection, and it had no other address to try.

**Fix.** A node that reaches under half of the members, and has had no news of the control log for 5 s, fails `/readyz`. It ends its streams, again at doubling intervals up to a minute, and closes each HTTP connection after its answer. Both conditions are needed: with the first alone, three sound nodes among four dead members would all be unready, and with the second alone so would every node of a cluster that has stalled.

Reconnecting in the client was considered and not built. A balancer that picks the fewest connections sends it straight back, and it would do nothing for other programs.

**Cost.** A node can't tell its own isolation from the death of the rest. With two nodes of three down, a balancer that follows `/readyz` has no node to ask for stale answers; the survivor still gives them at its own address. Kubernetes may also evict that pod.

**Test.** `TestACutOffNodeSendsItsClientsAway` in `internal/serve/httpapi`.
