# Random fleets under faults, before and after the lease sources' fixes

A tester's play ran pods, nodes, endpoints and static machines on 24 addresses inside one named range, on a real API server, through faults of the source, the API server and the map.
Each of ten seeds ran once for 200 s on each build. A seed fixes the faults, but not which pod gets which address.

| Build | Flows | To a wrong service | To the wider range | Unattributed |
|---|---|---|---|---|
| 0.5.0 | 125,517 | 63, in five seeds | 1,290 | 35.6% |
| With the fixes | 128,865 | 0 | 762 | 34.9% |

Every run counted every flow. `test/pods/churn.py` had no wrong edge on either build with seeds 5201 and 5202. It left 34% and 57% unattributed before, and 29% and 55% after.

## What still goes to the range

Those 762 flows are of 61 stays. Nine were in time that the API server had compacted, which gets [a notice](bug-gap-with-no-notice.md). For the other 52 the play's record shows no status with that address before the pod moved, died or was deleted by force. They have no notice.

Take a pod that runs at an address and is deleted by force before any status. Or take one that never gets an address, while a machine of the range uses the same one. The API server says the same in both, so the source can't tell which address to doubt.

| Option | Verdict |
|---|---|
| Doubt every range while some pod's address is unknown | In a large cluster that is nearly always, so no range would name anything |
| Doubt the blocks that pods have been seen in | That guesses the pool, and unnames the machines that share a subnet with it |
| A notice for each such pod | It would be on most windows |

A node's own pod range is already leased to nobody. Where pods take addresses from a shared pool, the operator can say the same with a static line for the pool, as `(unattributed)`.
