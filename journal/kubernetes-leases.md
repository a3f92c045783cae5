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

A quiet watch reaches a mark only by a bookmark, so watches last 4 s, which draws one near the end. That needs etcd's progress notices, which kubeadm sets to 5 s. Nothing is wrong if they never come: after 30 s a full list takes the watch's place. Against kube-apiserver 1.34.3 and etcd 3.4.16 with notices each second, a quiet source advanced three times in 12 s with no second list. The cost is 18 small requests each 4 s.

## Snapshots, not event handlers

Each second the whole state is compared with a record of what was claimed. A relist, a restart, a changed address and a static file are then one case. The cost grows with the fleet: with 150,000 pods, comparing and saving took 0.85 s a round (`BenchmarkRound`, 3 rounds on a busy machine), so a cluster of that size would spend about half a core on it. An incremental version was not needed to be right, and was left out.

## Wrong guesses

- The first version advanced with `known, marks = marks[0].at, slices.Delete(marks, 0, 1)`. Go ran the call before the read, so it took the next mark's time, or none. Every test that waits for progress hung on it.
- A pod's own start time seemed always safe to send. The cluster refuses events from before its history, which would have stopped the source for good on any pod older than the retention. Such events now move halfway to the present until they are taken.
- Giving a Service with no pods its own name was simpler, but hides a service's callers just when it has died. It keeps its last owner.

## Checks

Four faults were planted, and tests caught each: trusting a silent watch, not rounding a start up, not ending a terminating pod whose containers have exited, and releasing a vanished pod at the time it was missed.

No kubelet ran. The tests write pod statuses as its documents and those reports describe them.
