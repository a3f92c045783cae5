# Random pods against the truth

`TestRandomPodsGetNoWrongOwnerOrRoute` in `agent/internal/kube` plays pods that start, crash, move and end on five addresses, with kubelets up to 25 s late. The source is stopped or paused, or the map is away. It has no API server, and a clock of its own. An owner is excused only if the true tenant was never shown and the owner ran there in that very second.

| Seeds 0, 1, 3 and 4, with 9,021 calls | Unattributed | Wrong owner or route |
|---|---|---|
| Before the fixes of kube-1 and its kin | 1,658 (18.4%) | 53 |
| After | 765 (8.5%) | 0 |

The other two seeds have map outages, in which the earlier code took no snapshot to drive the play.

## Left

The test runs seeds 0 to 5. Seeds 0 to 239 gave 541,481 calls, of which 8.4% were unattributed and 37 were wrong, in 8 seeds. In each, no snapshot had the true tenant at the address, and none had the previous tenant's exit from it:

- Seeds 15, 68, 71, 154 and 208: the previous tenant moved, and was deleted by force before its kubelet said so. The API server had neither fact.
- Seeds 70 and 95: the previous tenant's late last status did not end its lease. It came 0.1 s before the pod's deletion, in runs that stop the source, so it was probably missed. That was not traced.
- Seed 110: as the first kind, but the true tenant was reported there, and moved on before the next snapshot. A mirror keeps only an object's last state.

Ending every vanished pod at the stated progress would mend all three. It would also take the last 95 s from each pod that is deleted by force or while the source is stopped, and was not done.
