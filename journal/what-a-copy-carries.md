# What a copy of leases carries

**Problem.** A copy had owners and routes, and nothing of what they depend on. Testers found final answers that were wrong with no notice after a change of ranges, a restore, a rebuild, a late lease and a late route (borders-3 to -6, -17, -18 and -20). Each script showed its bug on this tree before the change.

**Rules.**

1. A range leaves a region at the time of an order, and its leases are copied up to that time. A restore is no order.
2. A region speaks only for its own leases, even on a range that it has from another.
3. Whatever changes before the follower's fixed time is sent from the time of its change, and the follower's own control judges it too late.
4. An answer has the notices about the leases of every region: from that one's share, or else from the asker's copy.
5. Time that an earlier cluster of a region counted, and its empty successor lacks, is partial for good.

All that is stored for these is new in cluster version 9. Before both regions have finalized, they behave as 0.6.0 does.

**Options.**

| For | Tried or weighed | Chosen, and why |
|---|---|---|
| A range that a restore forgets | Keep it for nobody, with a warning | The follower asks for it by name. The restored region has its leases again once its sources have listed, so the answer is exact and needs no warning |
| Notices | Add them to the follower's own | They are kept by peer. Its own raise alarms, blind the judge if they say `restored`, and once blurred have no source, so they would be copied back |
| Who gives them | Each share has its peers' | The asker adds those of the regions that gave no share, so no answer has one twice |
| Dating gained ranges too | It would end all overlap between the old and the new holder | Not done: a range that was outside every region has leases from before the order, and those are right |
| A late route | A notice for any route record before the fixed time | Revising the claims, since a route that repeats the last changes nothing, and then has no notice |

**Wrong guesses.**

- The first version ended a forgotten range when any region stated part of it. Adjacent ranges are merged, so a region that came back with half of 10.2.0.0/15 ended the whole. Now only the missing parts are forgotten.
- `regions add` with a restored region's new addresses took its ranges from a heartbeat, before the follower had seen the new cluster. The script kept the addresses, and the test did not. Now only a page changes an active peer's ranges.
- With dated ranges, the new holder exported the old holder's copy as its own, and edges had names such as `region:north/region:west/ledger`. That gave rule 2.
- Every notice of a conflict was copied at first. The fault test across regions then failed with `no-false-warning`, since those conflicts were in addresses that no other region knows. Now a region keeps the conflicts in its ranges apart, and only those are copied. Other notices name no address, and all are copied.

**Against one cluster.** `TestRegionsGiveTheFinalEdgesAndNoticesOfOneCluster` sends one generated fleet to two regions and to a single cluster, with networks, gateways of one name, terms that end in the future, a range that moves, cuts, a late lease and a restore. Both its seeds fail on release 0.6.0's program, and pass now. Its gateways of one name have the same routes, since one cluster can't tell them apart.

**Cost.** Up to 8 KB of notices for each peer in control's state, and a hash of the region's notices for each page. A change of forgotten ranges lists the copy again.
