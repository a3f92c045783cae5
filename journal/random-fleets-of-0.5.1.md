# Random fleets under faults, before and after the lease sources' fixes

A tester's play ran pods, nodes, endpoints and static machines on 24 addresses inside one named range, on a real API server, through faults of the source, the API server and the map.
Each of ten seeds ran once for 200 s on each build. A seed fixes the faults, but not which pod gets which address.

| Build | Flows | To a wrong service | To the wider range | Unattributed |
|---|---|---|---|---|
| 0.5.0 | 125,517 | 63, in five seeds | 1,290 | 35.6% |
| With the fixes | 128,865 | 0 | 762 | 34.9% |

Every run counted every flow. `test/pods/churn.py` had no wrong edge on either build with seeds 5201 and 5202. It left 34% and 57% unattributed before, and 29% and 55% after.

## What still went to the range

Those 762 flows are of 61 stays. Nine were in time that the API server had compacted, which gets [a notice](bugs/gap-with-no-notice.md). For the other 52 the play's record shows no status with that address before the pod moved, died or was deleted by force. They have no notice.

Take a pod that runs at an address and is deleted by force before any status. Or take one that never gets an address, while a machine of the range uses the same one. The API server says the same in both, so the source can't tell which address to doubt.

| Option | Verdict |
|---|---|
| Doubt every range while some pod's address is unknown | In a large cluster that is nearly always, so no range would name anything |
| Doubt the blocks that pods have been seen in | First rejected, since it unnames the machines that share a subnet with pods. It was [built later](bugs/pods-21.md): the data can't tell those from the pod either |
| A notice for each such pod | It would be on most windows |

A node's own pod range is already leased to nobody. Where pods take addresses from a shared pool, the operator can say the same with a static line for the pool, as `(unattributed)`.

## With the pool in doubt

The play is `LEAKS=1 SEED=7101 python3 test/known/pods/fleet-under-faults.py`. Twenty new seeds on d19930d4 gave 2,038 flows to the range. By the play's own record:

| The address | Flows |
|---|---|
| Was never reported, and the pod was deleted by force | 710 |
| Was in a status, and the source did not get or use it | 485 |
| Was never reported, and the pod moved | 327 |
| Was never reported, and the pod finished or was deleted gracefully | 294 |
| Was never reported, and the node died or rebooted | 221 |
| Was an outside endpoint's | 1 |

| Seeds | Build | Flows | Wrong | To the wider range | Unattributed |
|---|---|---|---|---|---|
| 7101 to 7110 | d19930d4 | 138,275 | 0 | 832 | 38.6% |
| The same | A first form of cb3de38b | 131,984 | 0 | 0 | 37.0% |
| 7201 to 7210 | d19930d4 | 127,555 | 0 | 1,206 | 39.3% |
| The same | The agent of 6929f9f2 | 124,036 | 0 | 0 | 38.1% |
| 7301 to 7310 | afd0cd4c | 130,773 | 20, in seed 7309 | 0 | 38.5% |
| 7401 to 7410 | The agent of 07ecba2d, with a fix for those 20 | 121,079 | 0 | 1, in seed 7407 | 38.3% |
| 8101 to 8110 | 95926b59 | 128,357 | 0 | 0 | 37.0% |

The machine was overloaded, and runs of one seed differ, so the lower unattributed share is no gain. The 20 flows went through a gateway to [its former backend](bugs/last-routes-of-a-pod.md).

The play has no machine that only the range names, so its unattributed share does not show the cost. With seeds 7301 to 7310, `whois` gave the range a vacant address in the pods' /24 for 15 of 1,900 seconds, and one in another /24 for all of them.
