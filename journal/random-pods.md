# Random pods against the truth

`TestRandomPodsGetNoWrongOwnerOrRoute` in `agent/internal/kube` plays pods that start, crash, move and end on five addresses, with kubelets up to 25 s late. The source is stopped or paused, or the map is away. It has no API server, and a clock of its own. An owner is excused only if the true tenant was never shown and the owner ran there in that very second.

| Seeds 0, 1, 3 and 4, with 9,021 calls | Unattributed | Wrong owner or route |
|---|---|---|
| Before the fixes of kube-1 and its kin | 1,658 (18.4%) | 53 |
| After | 765 (8.5%) | 0 |

The other two seeds have map outages, in which the earlier code took no snapshot to drive the play.

## Pods that go unreported

Seeds 0 to 239 then still gave 37 wrong calls, in 8 seeds. In each, no snapshot had the true tenant at the address, and none had the previous tenant's exit from it: [kube-27](bugs/kube-27.md).

| Seeds 0 to 239 | Calls | Unattributed | Wrong |
|---|---|---|---|
| Before the fix | 541,481 | 8.4% | 37 |
| With strays, but missing an end that is learned after one | 541,481 | 23.2% | 11 |
| After | 541,481 | 24.1% | 11 |

The 11 are of two pods that the play never puts on the API server at all, which a real one would list before they ran. `TestRandomPodsThatGoUnreportedGetNoWrongOwner` plays the same pods, lists each first, and excuses nothing. `-more-seeds` adds to its own few:

| Runs | Calls | Unattributed | Wrong |
|---|---|---|---|
| 244, missing an end that is learned after a stray | 550,272 | 24.2% | 1 |
| 245, after | 552,423 | 25.4% | 0 |
| 725, after | 1,631,348 | 25.0% | 0 |

A third of these pods are deleted by force within a minute or so, on nodes with no ranges, and they now lose most of their time. Of the other pods' calls, 12% are unattributed.

The first test had allowed a third of all calls to be unattributed, and four of its six seeds then failed, with up to 38%. Both now allow a quarter of the calls of pods whose end is reported, and two thirds of all. Of the 485 runs above that had these bounds, 5 exceeded them.

## On a real API server

`test/pods/churn.py` plays pods, gateways and Services for 240 s, with a `--delay` of 40 s and kubelets up to 10 s late. A second source has another route for one of the two gateways. A fault begins every 20 s or so: the source is killed, paused, cut off, retired or given an earlier copy of its directory, the API server restarts, etcd is compacted, or the map's nodes fail. Halfway the map is restored from a backup. A seed fixes the faults, but not the threads' timing.

*Unresolved* flows end at the gateway or at the Service's own name. *Gentle* runs have no pod that moves or is deleted by force.

| Seed | Program | Flows | Wrong | Unattributed | Unresolved |
|---|---|---|---|---|---|
| 1 | 0.4.0 | 12,010 | 67 | 24.4% | 11.2% |
| 1 | 836af2b | 11,656 | 1 | 19.5% | 7.2% |
| 1 | After | 12,109 | 0 | 44.0% | 7.8% |
| 2, init containers | 0.4.0 | 11,493 | 41 | 36.3% | 8.4% |
| 2, init containers | After | 11,652 | 0 | 51.7% | 10.7% |
| 3, gentle | 0.4.0 | 11,891 | 94 | 15.7% | 12.3% |
| 3, gentle | 836af2b | 11,441 | 190 | 39.4% | 13.0% |
| 3, gentle | After | 11,698 | 0 | 41.1% | 10.4% |
| 4, gentle, no fault or restore | 0.4.0 | 11,429 | 26 | 4.6% | 7.0% |
| 4, gentle, no fault or restore | After | 11,665 | 0 | 5.1% | 11.9% |
| 5, init containers | After | 11,313 | 0 | 35.4% | 14.8% |
| 6 | After | 11,667 | 0 | 39.5% | 13.9% |

Over seeds 1 to 4, 0.4.0 had 228 flows wrong and 20.3% unattributed. After the fixes none is wrong, and 35.6% are unattributed. Every flow was in an edge, but for 1 in 0.4.0's seed 2 and 3 in 836af2b's seed 3, which were not traced.

These earlier runs had unfinished versions of the fix. Those with a restore failed on the script's own mistake: it did not send again the flows of the windows that were not final in the backup.

| Seed | Program | Sent | Counted | Wrong | Unattributed |
|---|---|---|---|---|---|
| 1 | 0.4.0 | 12,094 | 7,921 | 2 | 1,654 |
| 1 | First version | 12,021 | 7,860 | 0 | 2,795 |
| 2, init containers | 0.4.0 | 11,723 | 9,826 | 37 | 3,292 |
| 2, init containers | First version | 11,651 | 10,191 | 0 | 5,332 |
| 3, gentle | 0.4.0 | 11,713 | 9,383 | 120 | 1,144 |
| 3, gentle | First version | 11,686 | 9,333 | 0 | 3,636 |
| 1, 40 s with no fault | Second version | 2,030 | 2,030 | 0 | 526 |
| 1, 50 s with map outages and a restore | Second version | 2,939 | 1,324 | 0 | 224 |
