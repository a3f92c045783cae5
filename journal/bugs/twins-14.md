# twins-14: a second cluster that had stopped acknowledged writes again

**Found by** a tester of the fix of [upgrade-4](upgrade-4.md), as twins-14.

**Showed.** The first cluster had reached the second's founders, which stopped. After a restart they answered 200 for up to a second, in 4 of 9 restarts.

**Cause.** The first cluster's claim was only in memory, and lapsed 10 s after its last greeting. So another cut, or an outage of the first cluster, let the second run for any length of time.

**Fix.** A node saves the claim in its identity, and takes no frame from then on. Silence proves nothing, so only an operator ends that: by emptying the directory, or by an override once the claims have stopped for 10 s.

Rejected: saving it and waiting 10 s at each start, as the tester suggested. That leaves the second cut.

**Noticed** by a reading, and shown by a test: a stray node of a lost cluster did stop a restored one, if it had run on with those founders as silent. It was taken to have a leader because it had once caught up with one. Now only a voter of the roster that has a leader makes a claim.

**Cost.** If the other cluster is the wrong one, stopping it is no longer enough: each claimed node needs an override. And it is one of the first cluster's voters that must reach the founders.

**Left.** What the second cluster acknowledges before the first has reached it is only there. No change to the nodes can prevent that while `--create` founds a cluster:

| | Before | Now | The first batch must be |
|---|---|---|---|
| 1 | Nothing | a, b and c start with empty disks and `--create`, and a new sender posts a batch | Acknowledged, or no cluster ever forms |
| 2 | They founded a cluster, d, e and f joined it, and those are now cut off | The same | Refused |

Every disk, flag, clock and message that a, b, c or the sender has is the same in both, for as long as the cut lasts. A longer wait needs only a longer cut. A date or a token in the flag would tell them apart, but the plain flag has to go on working for existing service files. So the fact must come from outside: the flag is taken out, as the install on Kubernetes does.

**A sender can tell,** if it knew the first cluster and still reaches it. The Go client took any cluster at a seed, so running probes moved to the second. It now names its cluster to a seed that is one of that cluster's members, while every flow log has a leader and one of those answers.
These are single runs on real nodes, with the founders as the probes' seeds:

| Flows that the new cluster took | Before | After |
|---|---|---|
| A second cluster; the probes still reach the first | 29,000 | 0 |
| The same, but they don't | 79,250 | 79,250, by the first attempt |
| A restore at those addresses, beside four strays of the lost cluster | | 35,500, and none by the first attempt |

The first attempt did not ask that every log be led, so the strays kept the probes from the restored cluster. The second row is also what a replaced cluster looks like, which probes must follow. The cost is a refused request or two as a client follows a restore. [quays-1](quays-1.md) extends that guard to every seed.

**Tests.** `TestAMembersAddressLeadsToNoOtherClusterWhileItsOwnIsAtWork` in `client`. `TestNoFaultMakesAStoppedSecondClusterTakeWritesAgain`, `TestAnOverrideEndsADisputeOnceTheOtherClusterIsSilent` and `TestAStrayNodeOfALostClusterStopsNobody` in `internal/cluster/replica`.
