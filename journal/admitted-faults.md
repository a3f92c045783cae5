# Verdicts on what 0.5.0 admitted

A model read the journal and the manual at c097749f, and listed the faults that they admit outside the README. These are the verdicts, which are model-labelled.
An id such as `moves-5` means what [that bug's](bugs/moves-5.md) fix had left. Unless a line says otherwise, its verdict is from reading, and no run was made for it.

## Fixed, with a test

[admin-11](bugs/admin-11.md), [core-12](bugs/core-12.md), [faults-1](bugs/faults-1.md), [members-1](bugs/members-1.md), [k-29](bugs/k-29.md), [k-35](bugs/k-35.md), [k-80](bugs/k-80.md), [k-83](bugs/k-83.md), [k-85](bugs/k-85.md) and [k-90](bugs/k-90.md).
Each file has what its fix leaves. The flaky tests overtaken-query, nflog-1, nodeport-test-1, fleet-test-1, faults-2, k-68, k-71 and k-78 were fixed before 0.5.0.

## Taken up under their own ids

The README has those that are still open: old-13, k-10, k-11, k-12, k-13, k-45, upgrade-4 (as twins-14), moves-5, backup-11, groups-1 (as keepers-2), tally-4 (as history-3), old-9 with history-6 and k-69, k-1, k-9 and k-73 (as pods-21), k-24, k-15, k-39, reruns-4, k-43, k-79 and k-88.
[The review of changed tests](changed-tests.md) is the place for k-52, k-56 to k-66, k-96 and k-97. It found old-11 still open, and put back the scripts of history-3, backup-13 and old-1. The three checks that k-96 had loosened are back. A caller with no recent flows may keep its ratio only if none of its calls got through.

## The cluster's suspected losses and hangs

| Ids | Verdict |
|---|---|
| [core-7](bugs/core-7.md) | Fixed |
| [k-4](bugs/k-4.md) | A real crash. It is partly fixed, and the README has the rest |
| [k-8](bugs/k-8.md), [moves-1](bugs/moves-1.md), [old-7](bugs/old-7.md) | They did not show in the runs that their files give |
| record2-5 | It did not show. A probe's only node lost all packets over 1,200 bytes to and from its peers for 110 s, with `silence` at 40 s. All 160 batches counted in time, in one run |
| storage-4 (as disks-1), k-5 | Open, each with a script |
| [k-89](bugs/k-89.md) | Fixed |
| k-7, k-48, k-49, k-55 (as k-48), k-53 (as old-8) | Open. They need the full load, and no new run was made |
| k-54 | Its six limits are twins-14, moves-5, backup-11 and keepers-2, which are open, and members-4 and old-10, below |
| record2-8 | No bug. `/readyz` promises a node that has caught up, and none has. A probe that stops near a hang can't be told from one that the node refuses |
| keepers-5 | No bug. The promise is that leads move once a node is 10 s behind, and not while most are slow alike |
| k-6 | No bug. Only the balance waits, for a source that closing awaits anyway, and that is passed over after `silence` |
| k-98 | No bug. A log that refuses may be owed flows, so closing must wait. No run with hundreds of nodes was made |

## No bug

| Ids | What happens | Why it breaks no promise |
|---|---|---|
| sim-417, storage-3, k-3, k-17 | A group loses entries or stops after two or three of its disks are damaged or put back | An acknowledged batch is on two nodes, so one failed disk is what it survives |
| k-32 | An override can lose data | The operator gives `--accept-data-loss` |
| k-18 | A backup lacks windows that are not final | It says so, and the restored cluster marks that time |
| k-30 | The history budget deletes old hours | It is the operator's setting, and answers warn |
| k-31 | A client that crashes loses what it had not sent | None of it was acknowledged |
| k-19, k-20, k-51, history-3, backup-13, old-1, holds-10 | A flow or lease that comes after its wait is late, and final windows stay as they were | A window can't both become final and wait without limit. The late input is kept and marked |
| k-22, k-33, k-81, ops-8, clients-2, join-2 | A source that has stopped holds finality until it is retired, and disks may fill | Going on would settle on a guess. Ingest refuses and drops nothing |
| core-5, moves-4, members-4, k-2 | Writes wait after two faults at once, or when no peer that a node was given is left | No quorum, or no trusted clock, is there |
| k-46, k-47, limits-3, ops-6, clients-8, bounds-3 | Input past a stated limit, or on a failing disk, is refused | The sender is told |
| bounds-12, old-10 | A half-closed question gets 503; an empty node's labelled status is behind | Their files show that the node can't tell |
| k-21, k-82, k-91 | Nothing shows of eBPF datapaths or of HTTP statuses, and counts are of connections | Flows name only addresses and ports, and come from the probe that is installed |
| k-23, k-28, k-93, probe-19, probe-26, wires-3, feeds-6, feeds-22, excerpts-1 | Calls that no probe or capture could count are missing, with a notice or a warning | The data lacks them, and the answer says so |
| k-95, kube-27 | Time that no source watched, or in which an unseen pod may have run, goes to nobody | The data does not show its owner |
| k-14 | A lone rare caller's outage takes several failures to alarm | Fewer can't be told from chance |
| answers-12 | After shards are added, a ghost cuts off a proxy's callers while shard 0 is out | In `growth.py no-first-shard` of `test/known/pagers`, which has no ghost, such an answer says that it is partial. A quiet caller's `via` and `last_seen` were not run |
| k-84 | Behind an ingress that routes by path, victims and bystanders rank alike | Flows can't tell them apart. In `limits.py ingress-by-path` of `test/known/pagers`, the outage is ongoing and both are only possible |
| k-86 | A region that is cut off lowers rates | In `limits.py region-cut-off`, answers warn after 30 s and no fall is sure. "At least 9" of 40 probes are behind, of 20. The long cut was not run |
| k-87 | One cluster for each region lacks the others' callers | It was sent no such flows. In `limits.py other-region`, a witness gives a warning |
| k-92 | A cascade's first failure may be below the cut | No order by time is promised. In `limits.py cascade`, the total counts it and its `since` is the earliest |
| k-16, k-44 | `likely` can be wrong | It is a hint that hides no row. In one run of `labels.py one-real-call`, the label had gone 20 s after a single real call. What did show is [core-10](bugs/core-10.md) |
| k-40, k-42 | A wrong flag miscounts, and unknown fields of a request are ignored | Both are documented, and programs rely on the second |
| admin-8 | `recompute` does not compare an hour that its files cover in part | It reports that hour as not compared |
| k-34, k-36, k-37, k-38 | Nodes share credentials, keep old ones while new ones are bad, need none on loopback, and don't encrypt backups | These are the documented bounds of trust |
| k-50 | An upgrade needs all nodes stopped | The changelog's steps say so |

## The probe's, which were run

| Ids | Verdict |
|---|---|
| [packets-7](bugs/packets-7.md), [probe-15](bugs/probe-15.md) | Fixed, with a test. The first was run only in that test |
| k-94 | Fixed with [paths-1](bugs/paths-1.md), where conntrack has the exchange. The scene `ports-of-one-class` of `test/known/lanes/limits.py` counts both its calls |
| wires-6 | No bug. The call stays on its machine, and the proxy's onward call counts. The scene `own-call-to-loopback` has 10 flows for 10 calls |
| k-26, k-27, packets-1, packets-10, packets-14, probe-20, agents-10, views-1 | Open. The README has each, with its script |

## Open, with no test and no attempt yet

| Kind | Ids |
|---|---|
| Needless notices | The parts of k-10 that are clients-9 (a refused batch in a spool) and packets-19 (a reply in another conntrack zone) |
| Hangs and delays | views-9 |
| Tests that have failed on a busy machine, or rarely | k-67, k-70, k-72, k-74, k-75, k-76, k-77 |
