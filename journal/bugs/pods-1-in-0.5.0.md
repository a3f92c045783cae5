# pods-1: one cluster's outage was listed for another cluster's healthy service

**Found by** a tester, as pods-1.

**Showed.** Two clusters had Services with node port 30080. Calls that east's node rejected were listed as confirmed failing calls to west's service.

**Cause.** Node ports are routes of `node:*`, which matched every cluster's nodes.

**Fix.** A source says that a node is its own by claiming the node's route to itself on port 65535. Patterns' routes that only other sources have claimed are then not that node's.

| Option | Verdict |
|---|---|
| A route for each node and port | 5,000 nodes with 50 ports are 250,000 claims, and each new node adds 50 for the whole retention |
| Put the cluster's name in each node's | It renames every node of an upgraded map |
| Store which sources have leased each service | Replicas that upgrade from different snapshots would know different nodes. It also breaks a sender whose routes and leases come from two sources |
| **A claim that names the fleet** | It needs no new state, and holds for history too |

**Cost.** One route claim for each node.

**Test.** `TestAPatternsRoutesAreNotThoseOfAnotherFleetsMachines` in `internal/leases/lease`, `TestANodePortLeadsOnlyFromItsOwnFleetsNodes` in `internal/tools/recompute`, and `TestNodeIsSaidToBeOfThisFleet` in `agent/internal/kube`.

## Nodes that share a name

They are one service, which both fleets claim. The row for east's rejections named both clusters' services as its sure targets.

**Fix.** A pattern's route is sure only if all of the machine's fleets claim it. Otherwise the row is `uncertain`, with `target_unknown`, and its caller is only possible in a blast radius.

It can't be made sure. A call that east's node rejects and one that west's does are the same hop, since that keeps the callee's service and not its address.

**Cost.** The true target's row is uncertain too, unless the sources have a `--service-prefix`.

**Test.** `TestAMachineOfTwoFleetsIsSureOnlyOfThePortsOnWhichTheyAgree` in `internal/leases/lease`. The script took any row for the bug. Changed to take only a sure one, it failed before the fix and passed after it.

In an hour that is kept only whole, a node that came or went in it still has the other clusters' backends among its targets. That row is uncertain, which `TestAnotherFleetsNodePortIsNoSureTargetOfANodeThatCameInAWholeHour` in `internal/query` holds.
