# Reading Services, pods and nodes as Kubernetes means them

**Problem.** Objects modelled on public reports about similar tools were applied to a real API server. `callers` gave a final "No callers" for a Service of host-network pods, and for one whose endpoint is a node. A pod without a Service's named port was confirmed as failing. A database that two namespaces name was unattributed. Under Cilium the node had the wrong address, and each run of a CronWorkflow was a new service.

## A known name whose calls are counted under another

The first two are one fault, which a Service over several workloads shares. A lease or a readiness event makes a name known, while the calls land under another. The rule: **such a name has a route to where its calls are counted, and a question about a front warns with those names.** Routes of fronts existed already, so no format changed.

| Option | Fault |
|---|---|
| Lease a node's port to the pod | Leases are of addresses, and the join has no port on the caller's side, so the pod's own calls would still be the node's |
| Make every node a gateway | It gives a true edge by `via`. But every call of a node becomes a relay, and each caller of a node a possible caller of all that its kubelet probes |
| Give the Service no lease | The name is unknown, which warns. But its rejected calls, which matter most, are unattributed |
| A route and a warning (chosen) | The answer names the node, and not the callers |

We first put these routes on the Service's own ports. Its rejected calls were then judged among all calls to the node, and a total outage read as 29 failures in 1,203 flows. They are now on a port that nobody calls, which also serves pods that declare none. A route names up to 8 nodes and then `node:*`, so that a DaemonSet's route does not change with every node.

## A host that several Services name

Giving it to the oldest Service reads best, and is wrong when `db` and `cache` are two ports of one machine. Joining all the full names renames it with each new namespace. Leaving out the namespaces alone would merge the `db` of production with that of staging. So the name has the Services' names and the address.

Leading every port to every slice confirmed a false caller, so ports are matched by name. A host whose Service has a route gets its own name too, or its own refusals would be taken for the Service's.

## Smaller facts

- **Named ports.** The endpoints controller leaves out a pod that lacks the name under that protocol. Each port of a Service now has its own backends. Pods share one interned list of their ports, so a pod takes no more memory.
- **Cilium** writes the node's address among its pods only in the CiliumNode. That resource is optional: a cluster may lack it, and an older ClusterRole forbids it. Its pod ranges are not read, since a chained Cilium may list ranges that no pod uses, and reserving those would hide others' leases.
- **Argo** puts no label of the CronWorkflow on a pod, but ends each Workflow's name with a Unix second. A random ending is not removed: `load-https` looks like one, and merging two programs is worse than splitting one.
- **The kubelet's last delete** has no grace period and moves the deadline to the present. The source keeps the earliest start of deletion that any version showed.

## Late bookmarks

Without etcd's progress notices, a quiet resource's watch never reaches the store's version, and only a list proves that nothing changed. Keeping such lists to a tenth of the time was tried. Progress then stood still for 16 s in `TestProgressGoesOnWithoutBookmarks`, so it was reverted. The API has no cheaper proof. The source logs the cause and etcd's flag, once for each resource.

No kubelet, Cilium or Argo ran in these tests. They write the objects that those would.

## Fine points of names

Without `--cluster`, the lease source is named after its Kubernetes cluster's own id, and a directory keeps the name that it has. To change a setting, restart the probes with it, and then the lease source within `--delay`. The lease source moves its leases from that far back, and ends its old name, as each probe does; if a `--dir` was lost too, retire that name yourself. In the network that an address leaves, it has no owner for that time.

| Address of | Service |
|---|---|
| A pod, also on the further networks in its `k8s.v1.cni.cncf.io/network-status` | `NAMESPACE/NAME` of its `--service-label`, of its controller, or else of the pod itself |
| A node, its bridge or its tunnel, and so its host-network pods | `node:NAME` |
| A Service whose pods are all of one service, with its external and load balancer IPs | That service, also after the last pod has gone, until its selector changes. Pods with no address count if it has no others |
| Any other Service, and the endpoints of one that has no selector | `NAMESPACE/NAME.svc` |
| An outside endpoint that several Services list, or whose Service also leads to another service | `NAME.svc@ADDRESS`. Two different names are joined with `+`, and more give `svc@ADDRESS` |
| An external or load balancer IP that Services of different services share | `svc@ADDRESS` |
| The rest of a node's pod range | `(unattributed)`, whatever wider range has a name |

The workload is the object's UID. `whois` and `explain` also give its name and node.

- A Deployment, StatefulSet, DaemonSet or CronJob is one service, whatever made it.
- A ReplicaSet, ReplicationController, Job or pod that has a controller goes by that one's name, of any kind. A pod keeps its name when its controller is deleted, with or without `--cascade=orphan`, and at any later address. One that lost its controller before the source saw it goes by its own name.
- The runs of an Argo CronWorkflow share its name. For other runs with generated names, use `--service-label`.
- A pod that lacks a Service's named target port is not behind that port.
- If kinds share a name, the first of Deployment, StatefulSet, DaemonSet, any other kind, CronJob, Job and pod keeps it. The others get a suffix, as in `shop/db.job`. Beside another kind, a CronJob, Job or pod keeps its suffix while that has no pods.
- A node's bridge is the first address of its pod range, until a pod is seen there. The annotations of Flannel, Calico and OVN give theirs, and so does a CiliumNode. If those may not be read, a new source waits 30 s before it does without them.
- Another source may take over a Service's external or load balancer IP, or an outside endpoint. The Service has it back once that lease ends.
- A load balancer that has only a host name, as AWS's do, gets no owner, and nor does an Ingress's or a Gateway's address that no Service has. Name their subnets with the static source.
- To leave a Service's outside endpoints for another source to name, annotate it with `leasemap/endpoints: ignore`.

The source also reports when a service's last ready pod goes, so `callers` says [since when](../docs/answers.md) it has had none. It is still ready while a Service publishes its unready pods, or has a ready endpoint from another controller. Otherwise calls are then rejected at the Service, at a node port or at a load balancer IP. The source sends routes from those, so that the service's own answers [list those callers](../docs/answers.md#calls-rejected-in-front-of-a-service). A node port leads only from its own cluster's nodes. A port has no route if it leads to over 32 services, or by a hand-written endpoint that may be older than the pod at its address and does not name it in `targetRef`.

The calls of host-network pods are counted under their nodes. Those to a Service over several services, or whose endpoints have other owners, are counted under those. The source sends routes there, so a question about such a name warns with `counted_elsewhere`, and says where to ask. Beyond 8 nodes it says `node:*`. Beyond 32 services, and for endpoints that it can't name, it says `*`. Routes to nodes and to `*` are on port 65535, so that a Service's rejected calls are not judged among other services' calls.

## Fine points of roles and routes

A route is `PORT=BACKEND[:PORT]`. The first port is the container's, as the probe reports destinations after NAT. A backend without a `/` is in the pod's namespace. A route holds only while all the service's running pods agree on it, and a pod counts from the start of its lease. One whose routes were edited before it was first seen agrees on none until then, and so does one that changed in a [gap](../docs/connecting.md#time-that-was-not-watched). If a Service leads a port to another of the container's, the first has a route only if both have the same one. If several clusters run the service, their sources must agree too. A port has no route while a cluster that has pods or a Service of that gateway or proxy has none for it. A static file or a program may give a route that the pods have never had. Where a source does not know its pods' route, as before it saw them or for a part of the time that a restore lost, no other source's holds. A malformed annotation is logged and ignored, and so is a host-network pod's.
