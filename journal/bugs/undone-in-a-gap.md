# An edit that was undone while the source was not watching went to the present owner

**Found by** a reading. A part is open.

**Showed.** A pod got a service label or a role during a long stop, and lost it again. That time was its present service's.

**Cause.** `managedFields` has no time for what was removed. The source did not use the pod's resource version, which still shows a change.

**Fix.** A list marks each pod that is newer than the cursor. The gap goes to nobody if the pod lacks the `--service-label`, or if no write on record accounts for the change.

**Cost.** A pod that lacks that label loses the gap for any change, such as to its readiness.

**Still open.** These pairs of histories give the same list.

| One history | The other |
|---|---|
| A pod's status is written in the gap | That, and it also has a role for a while |
| Nothing happens to a Service | Another service's pod is made, is selected by it, and is deleted |

To claim neither would leave each gap to nobody for every Service, and for every pod that started or ended in it. That was not built. Such windows have `leases_unwatched`.

**Test.** `TestPodWhoseChangeInAGapMayHaveBeenUndoneIsNobodysForIt` in `agent/internal/kube`.
