# Leases from Kubernetes

## The problem

A lease needs two times that Kubernetes does not record, and the watermarks need a statement that nothing earlier is still to come. Public reports show the traps: a completed pod shows an address that a running one has (kubernetes/kubernetes#92697), so does a pod stuck terminating (aws/amazon-vpc-cni-k8s#1091), and some kubelets drop the address from the first terminal status (kubernetes/kubernetes#125370). The API's own comments say that `startTime` is from before the image pull, and that `deletionTimestamp` is a deadline.

## Knowing that a watch is current

| Option | Why not, or why |
|---|---|
| An informer, with progress at "now" while it reports no error | A watch can be silent with no error, and an informer hides its relists |
| Bookmarks | They carry a version and no time |
| A marker object that is written and seen to come back | Needs write access, and one of each kind |
| A full list for each statement | Sure, but reads every pod every few seconds |
| **A consistent list of one item, as a mark** | Its version bounds all changes made before it was asked for. When the watch reaches that version, the source knows up to that time |

A quiet watch reaches a mark only by a bookmark, so watches last 4 s, which draws one near the end. That needs etcd's progress notices, which kubeadm sets to 5 s. If they never come, a full list takes the watch's place after two watches that brought nothing. That was after 30 s at first, and answers warn of a source after 20 s, so the warning came and went. Against kube-apiserver 1.34.3 and etcd 3.4.16 with notices each second, a quiet source advanced three times in 12 s with no second list. The cost is 22 small requests each 4 s.

## Snapshots, not event handlers

Each second the whole state is compared with a record of what was claimed. A relist, a restart, a changed address and a static file are then one case. The cost grows with the fleet. With 150,000 pods a round took 0.85 s while it saved the whole record, and takes 71 ms now that it appends only its changes (`BenchmarkRound`, one run of each on a busy machine).

Release 0.2.0 took 688 MiB at that size. Pods now share their labels and controllers, a new list keeps the objects that have not changed, and a first listing is sent in parts. A soft limit stops garbage from doubling the heap. [The manual](../docs/sizing.md#the-agents) has the result.

## Rounded seconds

| Option | Why not, or why |
|---|---|
| Claim only the seconds that a pod surely filled, as 0.2.0 did | A job's first second is unattributed, and so is all of a job that runs from 5.1 s to 6.9 s |
| Claim every second that it touched | Where two pods touch one second, one gets the other's calls |
| **Claim every second that it touched and no other pod may have** | Each tenancy keeps the time that it claims and the time that it may have held. A late report can take a second back, as it comes before the stated progress |

The same two spans let an old pod keep its address until its exit, when its kubelet reports that after the next tenant's start. It lost its last 30 s before.

## Names

Following controllers to the top merged all of an operator's Deployments into one service, and stopping at the first unknown kind split each OpenShift rollout from the next. So kinds that stand for one rollout or run are followed, and kinds that stand for a program are not.

Whether an exited container will restart was read from the pod's `restartPolicy`, until containers got their own. The pod's phase now decides, since the kubelet knows the rules.

## Wrong guesses

- The first version advanced with `known, marks = marks[0].at, slices.Delete(marks, 0, 1)`. Go ran the call before the read, so it took the next mark's time, or none. Every test that waits for progress hung on it.
- A pod's own start time seemed always safe to send. The cluster refuses events from before its history, which would have stopped the source for good on any pod older than the retention. Such events now move halfway to the present until they are taken.
- Giving a Service with no pods its own name was simpler, but hides a service's callers just when it has died. It keeps its last owner.

## Checks

Four faults were planted, and tests caught each: trusting a silent watch, ending a replaced pod at the stated progress, not ending a terminating pod whose containers have exited, and releasing a vanished pod at the time it was missed.

No kubelet ran. The tests write pod statuses as its documents and those reports describe them.

## What each status proves

Kubernetes records no time for an address, and rounds the times that it has down to a second. A pod gets the whole of its first and last second, so a short job is named too. A second in which two pods may have had the address goes to neither.

| Case | The lease |
|---|---|
| A container has started | Starts at its `startedAt` |
| No container has run, none is running in a crash loop, or it is a node or a Service | Starts when the source sees the address |
| The pod is terminating, or a container waits to restart | Goes on; `deletionTimestamp` does not end it |
| The pod has finished | Ends with the second of the last `finishedAt`, though the pod still shows the address |
| The pod vanished, or ended with no dated exit, as on a lost node or when deleted in a crash loop | Ends when it was last known to be there |
| The pod changed address or lost its sandbox | Ends with its last run there. If that still shows as running, it ends when the address was last seen |
| A node or a Service loses the address | Ends when the address was last seen |
| A pod is first seen at the address after a restart | Starts with the run that shows. Time in which its earlier runs may have been there goes to nobody |
| A newer pod has its address, on the same node or while its own node's readiness is `Unknown` | Ends as that one starts, and moves back when its own exit is reported. Time in which both were listed on live nodes goes to neither |
| Two live pods or nodes have one address otherwise | Goes to neither while both are listed, and then goes to the survivor |
| Two pods of one service have one address, as in a virtual machine's migration | Stays that service's |
| A node's address is also one of its own pods', or anybody's while its readiness is `Unknown` | Gives way for as long as that lasts |

A pod may also have run at an address that was never reported: if it was deleted by force or ended with no dated exit, if it finished with no address in any status, if it was first seen there after a restart, or if it came and went while the source was not watching. For that time, pods of other services keep only what is proven. Their first second goes to nobody, and so does the time from their last known start or exit to their end, back to the stated progress. A pod in its node's own range is affected only by that node's pods, and by time that was not watched.

Time that the source did not watch goes to nobody, unless the object's own times prove that it did not change.

| Case | Has no owner, or no route |
|---|---|
| A pod's service label, role or routes, a Service's selector or all its pods' labels, or an address of a node or an endpoint, is edited, even if it is put back at once | The few seconds between two of the source's snapshots |
| A pod was edited in that way while the source was not watching | From when it was last watched, or its start, at least until the edit |
| A Service changed in any way while the source was not watching, or all its pods were replaced or relabelled | All of that time |
| A Service selected another service's pod between two snapshots | From the first snapshot until that pod left |
| An EndpointSlice was written while the source was not watching, or a pod's node is `Unknown` afterwards | All of that time |
| A node's status was written in a gap whose changes the API server no longer has | All of that time. A kubelet writes it every 5 minutes |

The time of an edit that was not watched comes from the object's `managedFields`. Those have one time for each writer, so the same writer's later edit to another field counts too. An object with no `managedFields` proves nothing.

A pod, label or annotation that has been removed leaves no trace. So if the API server no longer has the changes of a gap, its windows get the notice `leases_unwatched`.

A hand-written EndpointSlice leads to no pod that is younger than its entry, unless `targetRef` names that pod. Its Service keeps its former route, and warns with `counted_elsewhere`.
