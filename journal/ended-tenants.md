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

## Fine points of a lease's times

Kubernetes records no time for an address, and rounds the times that it has down to a second. A pod gets the whole of its first and last second, so a short job is named too. A second in which two pods may have had the address goes to neither.

| Case | The lease |
|---|---|
| A container has started | Starts at its `startedAt` |
| No container has run, none is running in a crash loop, or it is a node or a Service | Starts when the source sees the address |
| The pod is terminating, or a container waits to restart | Goes on; `deletionTimestamp` does not end it |
| The pod has finished | Ends with the second of the last `finishedAt`, though the pod still shows the address |
| The pod vanished, or ended with no dated exit, as on a lost node or when deleted in a crash loop | Ends when it was last known to be there. A run that is reported later is added |
| The pod changed address or lost its sandbox | Ends with its last run there. If that still shows as running, it ends when the address was last seen |
| A node or a Service loses the address | Ends when the address was last seen |
| A pod is first seen at the address after a restart | Starts with the run that shows. Time in which its earlier runs may have been there goes to nobody |
| A newer pod has its address, on the same node or while its own node's readiness is `Unknown` | Ends as that one starts, and moves back when its own exit is reported. Time in which both were listed on live nodes goes to neither |
| Two live pods or nodes have one address otherwise | Goes to neither while both are listed, and then goes to the survivor |
| Two pods of one service have one address, as in a virtual machine's migration | Stays that service's |
| A node's address is also one of its own pods', or anybody's while its readiness is `Unknown` | Gives way for as long as that lasts |

A pod may also have run at an address that was never reported: if it was deleted by force or ended with no dated exit, if it finished with no address in any status, if it was first seen there after a restart, if a whole run fell between two statuses and `PodReadyToStartContainers` does not show that its sandbox stayed, or if it came and went while the source was not watching. For that time, pods of other services keep only what is proven. Their first second goes to nobody, and so does the time from their last known start or exit to their end, back to the stated progress. An `Unknown` node and its pods give up that time too, though they have not ended. A pod in its node's own range is affected only by that node's pods, and by time that was not watched.

For that time [no range or static line](../docs/scopes.md#gaps) owns an address that such a pod may have had. That is its node's pod ranges, if all pods keep to those. Otherwise it is the source's scope, which is every address unless `--scope` holds all that it leases. The same holds for up to `--delay` before a node with pods turns `Unknown`, and then for as long as one of those has no address. It also holds while the watch of pods is silent though the API server's cache of pods has moved on. With no such cache, any change to the store counts. Such a watch of nodes, Services or EndpointSlices takes the whole scope.

The source sends [claims](../docs/addresses.md#claims). Time that goes to nobody is claimed as only possible, so no range and no other source's lease gets it. That includes the 2 s for which a pod may outlive a deletion by force.

An `Unknown` node, or a pod on one, yields to a tenant of another source that came after it. It has the address back only when the node reports again. If a Service lists such a pod's address anew, it goes to neither.

Stated progress trails by `--delay` (95 s), so a kubelet may report 90 s late. No lease is ended before that progress, whatever times a status has. A later report of a start puts a notice on the windows that it would have changed. A shorter delay makes windows final sooner. No progress is stated while any watch is broken or behind. If etcd sends no frequent progress notices, the source must list each quiet kind about every 10 s, and logs a warning. Set etcd's `--watch-progress-notify-interval` to 5s, as kubeadm does; before 3.6 the flag starts with `--experimental-`. After a broken watch, the end of its HTTP/2 connection, or 9 s with no answer from the API server, the source catches up and then lists again, in case etcd was restored. A restart catches up in the same way if the API server still has the changes, which is usually for a few minutes; otherwise that time was not watched. A new source claims nothing in windows that have already settled.

If `--dir` is lost, or put back from an earlier copy, the source sees that the cluster knows more than it does. It lists its leases and routes afresh, and counts the time since its last progress as not watched. The directory's [format](../docs/formats/agent-state.md) has a page of its own.
