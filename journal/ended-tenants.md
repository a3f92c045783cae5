# When a listed tenant has gone

Kubernetes lists an address until it hears that its pod has gone, and the last status often has no time for that. Release 0.3.0 had two rules, and both guessed.

## The last exit is not the end

A finished pod's lease ended at its latest `finishedAt`. With a lost node, `ContainerStatusUnknown` or a deletion in `ImagePullBackOff`, that is the init container's, days ago. A special case for crash loops used the time of deletion instead, so deleting a pod that was evicted last week made it a tenant until now.

| Option | Verdict |
|---|---|
| Leave init containers out, and add a case for each status | Sidecars and crash loops have old exits too, and the list of statuses keeps growing |
| **No end moves before the stated progress** | A pod that was listed as alive was so until `--delay` before, whatever its status says later. One line covers every status, and no end is ever too late |

That alone would take the last 95 s from each such pod. So a status that shows itself to be undated ends the lease as a vanished pod's does, when it was last seen. If that test misses a status, it costs attribution and draws no false edge. The special case is gone.

## The newer pod is not always right

A newer start ended the older lease for good. That is wrong for two live pods with one address, and for a virtual machine whose migration fails. And nodes have no start, so they never gave way and never took over.

Now a newer tenant ends an older one only on evidence: both are on one node, or the older one's node is unreachable, or it has ended. Otherwise there are two claims until one goes. A late exit is reported within the delay, so final windows lose nothing by that wait. Tenants of one service never contest.

Two claims used to be sent as no lease at all, which let a wider range name the address. They are now two acquires at one instant.

| For nodes | Verdict |
|---|---|
| Date them by `creationTimestamp`, and use the pods' rule | A finished job that once had a node's tunnel address would end that lease for good |
| Rank them below pods | A pod that is still listed on a dead machine would take a new node's address |
| **Give way to their own pods, and to anybody while unreachable** | Chosen. Neither is for good |

**Wrong guess.** With the rule for one node, a pod that was deleted by force seemed to need no case. The seeded test, once its tenants were spread over three nodes, showed the next tenant unattributed until the following snapshot, in 8 of 24 seeds.

**Left.** If two pods really share an address and the older one's node then dies, the newer gets up to 95 s that were in doubt.

## The delay

The default of 30 s made a report that was 60 s late a final ghost, though the product promises 90 s. It is now 95 s, for rounding and clocks, and windows are final 65 s later for it.
