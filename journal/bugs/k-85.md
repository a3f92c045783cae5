# k-85: a zone's return stalled new edges on 102 nodes

**Found by** a run at scale, as k-85.

**Showed.** New edges took 30 to 35 s as a zone came back. With all its copies rebuilt, status had also called the cluster healthy while a third of it was gone.

**Cause.** Every roster entry made every node plan all placement again, at a cost of the square of the nodes. Starved nodes then called each other slow, which made more entries.

**Fix.** From [the work that was set aside](../set-aside.md): the same plans, from a short list of each zone's least loaded members, and no second search where a chain of handovers was not found. Status has a problem while a third of the members are down.
Planning only when members change was rejected, since a plan is one step and no fixed point, so that would change what an entry does.

**Cost.** None. The run on 102 nodes has not been repeated, so the stall is not shown to be gone.

**Test.** `TestGeneratedHistoriesArePlacedAsRelease041PlacedThem` holds the plans, and `problems_test.go` the status, in `internal/cluster/roster`. No test bounds the planner's work; `BenchmarkZoneReturns` measures it.
