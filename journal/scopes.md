# A silent lease source holds only its scope

## The problem

There was one fixed time, the least progress of all lease sources. One scheduler that stopped therefore stopped settling for the whole fleet: raw flows
filled the disks, no new edge was confirmed, and at 8 million lease events in memory the healthy sources were refused too. With 60 sources, one is down much of the time.

## The rule

Each source has a scope and a fixed time of its own. An IP is *in doubt* at a time if some source's fixed time has not passed it, and that source's scope then has the IP,
or a whole range around it with no narrower owner. **An owner that is fixed and not in doubt never changes, and never comes into doubt.** `lease.Doubts` gives the four facts that this rests on.

So doubt only shrinks. A flow log may judge a flow by any view from the one that fixed it on, and nothing has to keep the doubts of old positions.

## What was chosen, and why

| Question | Choice | Rejected |
|---|---|---|
| How do leases count behind the archive's horizon? | A cut takes an address only as far as its own fixed time. A silent source's addresses get no events, so that holds nothing extra | Archiving them anyway. Marks such as *superseded* are true only from the horizon on, and a claim that a revision revives has none to take back. Each late record would need a second copy with an end |
| | | Holding the whole horizon, which is 3.2 GB in 4 hours by arithmetic |
| From when does a new prefix count? | The cluster's fixed time as it joins | The source's own. Flows there were never parked, so fixed windows would change |
| What time has a statement of scope? | The sender's `clock` or `now`, or else its arrival | Its `complete_before`. A source that trails by 90 s still owes events for the addresses that it has just left out |
| What if a lease is ended outside its source's scope? | Each record that the table makes is held to its address's fixed time, in the two places that store such records | Passing a time for each address through retirement, listings and their helpers |
| Who decides to pass over? | The leader, in an entry, after 3 s of seeing it so. Coming back needs no entry | A rule in the state machine, which could never change again without a new version of the log |
| When is a conflict certain? | As the address's own fixed time passes it | At the cluster's, which blames a source whose release is only delayed |
| Is a declared source that never reported passed over? | No. It has no scope, so nothing is gained, and the runbook declares one on purpose to hold settling for an import | |
| When is a source quiet? | After three of its own usual gaps, from 6 s on | One threshold. Ten seconds would list a source that sends each half minute for most of its life |
| How is a scope searched? | One binary search in sorted prefixes with parent links | One index for all doubts, which would be built again whenever a source moved on |

Routes have no scope. They may change from the oldest own fixed time on, so the published watermarks stay behind that.

**What still grows.** Events that *other* sources send inside a silent source's scope stay in memory. All flows of those addresses are parked too, so the ledger's budget
is normally met first. At 8 million, only requests with such addresses are refused.

## Many sources at once

Forty of sixty sources were silent for 17 s with `pass-over` at 10 s, and then sent requests of about 10,000 records, paced at 100,000 a second in waves. Twenty sent six events four times a second.
Three nodes had 4 threads each, on a machine with a load of 24 to 28 on 32 cores. There were no flows. Each row is one run.

| The live sources' waits | p50 | p99 | Records a second |
|---|---|---|---|
| Before the return | 3 ms | 9 to 12 ms | |
| 2.0M events, in log order | 6 ms | 1,271 ms | 114,000 |
| The same, one large request at a time for each node | 6 ms | 354 ms | 112,000 |
| 1.2M claims in listings, in log order | 42 ms | 2,751 ms | 114,000 |
| The same, taking turns | 106 ms | 378 ms | 107,000 |

The first run of claims, at a load of 33 to 44, kept live leases waiting for 11.8 s. A profile showed 13% in looking up each revision's address in all forty scopes, and 11% in finding the newest revision of claims that were listed anyway.
Without those two, and with one allocation for a claim's terms, `BenchmarkManySourcesListAtOnce` went from 112,000 to 162,000 claims a second, in one run each.

With flows, `bench --rate 100000 --queries 20 --schedulers 15 --silent 10 --relist --lease-outage 60s --pass-over 20s --progress stated --duration 40s` parked 93% of them. The ten sources listed again at once.
Nothing was refused, new edges took 393 ms at p99 as they did, all had settled 4.1 s later, and all 11 final windows were exact. That is one run, at a load of about 50.

## Checks, and wrong guesses

`TestSilentLeaseSourcesLeaveNoWrongEdge` plays generated fleets to three simulated nodes, with silences, addresses that change source, a proxy, a gateway, retirements, restores, and nodes that crash, are cut off or lose their disks.
It passes 43 of 48 seeds, and [the other five](#five-seeds-that-fail) have one cause. In a replay of 24 hours of silence with a restore at noon, the most lease
events in memory in each quarter were 75, 76, 86 and 71, of 1,023 sent.

`TestOnlyOwnersInDoubtChangeAndTheyEndAsRecomputed` compares the table with a model of scopes and with `recompute`, through cuts and restarts. It has passed 1,000 seeds.
It found two places that assumed that a later copy of an event never counts from an earlier time:

- A release that was too late from one source was taken for a repeat when the passed-over source sent it in time (seed 275).
- A stand-in for an archived copy counted only from the cluster's fixed time, and so kept an earlier one from being recalled (seed 936).

Ten faults were planted. The generated tests caught five, and a story caught conflicts that were judged early. Three needed new stories: a whole range around an address whose tenant
has gone, a retirement outside the scope, and a contested source, whose fixed time could retreat. Dating a stand-in from the cut's horizon, and not the address's, changed no owner in 500 seeds.

The listing of sound leases was said to be no larger than the table, "since nothing settles while one is kept". That stopped being true: an agent that dies as it lists would have made it
grow by every acquire in the fleet. Each cut now prunes it.

## Five seeds that fail

With `-estates 48`, seeds 25, 26, 35, 37 and 45 fail. Each confirms an edge with an `(unattributed)` end where the recomputation has `office`, the range around all addresses.
In each, a source is passed over after a restore and before it has listed. Settling then fixes the time that the restore lost, so [no range may own that](missing-facts.md#restores).
The test's sources replay all their events, so its recomputation has no such time. The cluster can't know that a source will replay until it does.

| Trial | Result |
|---|---|
| Tell the recomputation of just those periods, as the cluster gave them | All five pass, so they hide no other fault. It was not kept, since the test would then take the cluster's word |
| Doubt no range as a source is passed over | All five pass. But the backup's scope may be out of date, and a range then gets the flows of a tenant that the source had beyond it. That is a wrong name in place of none, and `TestASourcePassedOverBeforeItListsDoubtsRangesBeyondItsRestoredScope` fails |
| Give a source every address until it lists | Not built. One silent source would park the whole fleet's flows after a restore |

So the rule and the test both stayed, and the difference was a known issue. The third option was [built later](unwatched-time.md).
