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

Release 0.2.0 took 688 MiB at that size. Pods now share their labels and controllers, a new list keeps the objects that have not changed, and a first listing is sent in parts. A soft limit stops garbage from doubling the heap. [The manual](../docs/connecting.md#kubernetes) has the result.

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
