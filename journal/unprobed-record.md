# A record of services on machines with no probe

## The problem

The warning `callee_unprobed` went by a service's present addresses. Once a backend had left a machine with no probe, it got a final all-clear for a time in which it was called through a published port. The scene `moved-away` showed that.

## The rule

A lease is unprobed from its start until it ends or a probed machine has its address. The control log keeps those times for each service, and an answer with no caller warns if its range touches one.

| Option | Verdict |
|---|---|
| Look up the service's old leases for each question | Not built. The archive is ordered by address, and nothing remembers old machines. A pod with its own route would look unprobed once it had gone |
| Log what the present's check finds | Not built. A release comes up to 90 s after its route has gone, so every such pod would be logged |
| Log every machine's ranges | Not built. With a route for each pod, that is a second lease history |
| **Keep a few minutes of ranges in each node's memory, and log only the exceptions** | Built. A fleet with a probe on every machine logs nothing, and a managed database logs one span with no end |

Only final time is logged, since a probe that is cut off may yet describe an address. Each answer adds what its own node finds since then.
A lease that outlasts its machine's probe does not count, or a replaced node would cost its services their all-clears.

No new field says that an address is virtual. A source that leases its machines names each pod's node and no Service's, which is that fact. A static file can't say it, so paths-12 stays, and its warning is now part of history.
A pod's second address, as from Multus, counts too if its node has no route to it. Its service loses the all-clear, since no probe is known to see calls there.

## Tests

The model has probed, replaced, late and unprobed machines, leases up to 100 s late, and a node that loses its memory. In 3,000 histories every stay of over 20 s that a node could see was recorded, and no sound service ever was.
In one of them, a service that did have such stays got a needless span as well. Six planted faults each failed 4 to 60 of the 60 histories that the test keeps.

The model found that a service with an open span had its other pods recorded from their start after a restart. An unproven lease now only extends that span.

On the real programs, two services left a machine with no probe while 35 pods with their own routes came and went, and a probed machine was replaced. Just the five windows of that stay warned, and only for those two.
That was still so six minutes later, and after a restart of the whole cluster.

A first version added every range at each reading, which took 255 ms for 350,000 pods with their own routes, while answers waited for its lock. Adding only the descriptions that changed takes 4 ms if none has.
A search takes 188 ms for all services, once in 10 to 80 s, and 3 ms for one. Those are single runs at a load of 150.

## What stays

These stays are not recorded, and get an all-clear once the backend has moved:

- One of under 20 s, or up to 100 s in the largest fleets. A pod that short may never be described by its probe, so it looks the same.
- One that had not been logged as the cluster stopped or the leader's readings failed, and that ended within 20 s of their return. All history before this release is like that.
- One that its lease source told of only after it was passed over, or over 30 minutes late.
- One at an address that a probed machine has too, or has had during that lease.
- One whose lease is of a range, or names no node though its source leases machines as `node:NAME`.

An answer that has callers does not use the record, since every managed database would then warn.
