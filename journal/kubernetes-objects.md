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
