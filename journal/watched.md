# A lease agent is sure only of what it watched

## The problem

The agents tried to date edits that they had not seen: by `managedFields` in Kubernetes, and by the change times of a static file, its links and its directories. Neither shows what was removed or undone. Each fix left a wrong answer ([undone-in-a-gap](bugs/undone-in-a-gap.md), [doubts-4](bugs/doubts-4.md)) or took a stop from lines that had not changed ([nets-12](bugs/nets-12.md)). A Service with no pods also stayed sure of backends that were no longer its last ([moors-11](bugs/moors-11.md), [darns-10](bugs/darns-10.md)).

## The rule

- An edit is dated by its arrival. A version that only a list shows counts as an edit, dated by that list. The saved cursor tells it from one that the source had.
- A pod with the same UID and address keeps that address, unless a label or a role that was set after its making may have changed its owner.
- After a gap no Service is sure of its pods' name for it, or of a route. Its remembered backends are only possible. The map marks a row `uncertain` if the port also has a claim of "backend unknown", so that is sent too.
- A source claims a gateway as its own while it has pods or a Service of it ([cleats-4](bugs/cleats-4.md)).
- A static file is a declaration. What was never read was never declared.

## Options

| For a pod that came or changed in a gap, under `--service-label` | Result |
|---|---|
| The gap is nobody's | No wrong owner, but 5 of the 22 seeds of the random pods broke their bounds, with up to 31% of the calls of pods whose end is reported unattributed. The bound is 25% |
| Believe the label | Not built. A pod that was relabelled in the gap would have a wrong owner, which 0.5.1 did not give |
| Believe it if `managedFields` shows no write to it since the pod was made | Chosen. It is a proof, since a write to a field renews its writer's time. No time is taken from it |

Two other reads of `managedFields` stay, as both only narrow a doubt: the last status write of a pod that has ended, and the write that a watch has just brought of a hand-written slice.

A third is for upgrades. Release 0.4.0 saved no cursor, and 0.4.1 and 0.5.0 none for nodes and EndpointSlices, so the rule at first took the upgrade's stop from all of those, and from every route of 0.4.0. In the first list after such an upgrade, an object whose writes on record all came before the old release's last snapshot counts as unchanged.

Making every remembered backend only possible after any restart was not built. A restart that catches up sees every version, and an outage would lose its page to a rollout of the agent.

## What the generated test found

`TestSourceIsSureOnlyOfWhatWasTrueThroughRandomGaps` plays pods behind one Service through stops and pauses, and keeps the truth of each moment. Before the rule 6 of its 12 seeds fail. The first version of the rule failed on two cases that no one had listed, both in a time that the source catches up on:

| Seeds | Wrong | Now |
|---|---|---|
| 6 of 52 | A node port stayed sure of a service whose pod had left or been renamed, and was back | Its routes end for that time |
| 1 of 72 | A pod was renamed, renamed back and deleted, and its Service kept its name throughout | Pods that have left count too |

162 seeds then pass. Its floor on the share with an owner, a guard against an empty test, began at a half. Three of 52 seeds were under that, since two thirds of their time is in faults, and it is now a quarter. `TestOnlyLinesThatDifferAfterAStopAreInDoubt` does the same for static files.

## Random pods

Seeds 101 to 110 of `test/pods/churn.py` have faults and a restore. Seeds 120 and 121 are gentle, with neither. The machine's load was 100 to 350, and a seed does not fix the threads' timing, so no two runs have the same pods. The *play* is `TestRandomPodsThatGoUnreportedGetNoWrongOwner` from seed 9000, which is exact.

| Runs | Flows before, and after | Wrong | Unattributed before | After | Unresolved before | After |
|---|---|---|---|---|---|---|
| 10 with faults | 117,494; 117,688 | 0 | 42.8% | 41.0% | 10.0% | 12.2% |
| 2 with none | 23,411; 23,363 | 0 | 4.7% | 5.2% | 12.4% | 14.3% |
| The play, 20 with faults | 44,237 | 0 | 24.7% | 24.7% | | |
| The play, 10 with none | 22,458 | 0 | 17.5% | 17.5% | | |

With no fault, seed 120 rose from 4.2% to 5.5%, and 121 fell from 5.2% to 4.9%. Four runs before the rule did not start, as their ports overlapped, and were made again. The play's seeds 4 and 53 exceed its bound on the unattributed share, both before and after.

Seeds 9301 to 9310 were run later, each with faults and a restore, and the odd ones with init containers. Every flow was counted, and none had a wrong owner.

| Programs | Flows | Unattributed | By seed | Unresolved | The machine's load |
|---|---|---|---|---|---|
| 0.5.1 | 121,914 | 39.4% | 25 to 57% | 11.3% | 20 to 140 |
| Before Ingresses were read | 121,011 | 37.4% | 20 to 53% | 11.5% | The same, side by side |
| With them | 121,062 | 40.2% | 19 to 59% | 10.9% | 120 to 220 |

The story of a quick restore of etcd ([kube-17](bugs/kube-17.md)) gave a wrong owner in one run of three, and in none of two before the rule. Its cause, by reading, is older: a watch that was cut in its last second passed for one that had run its course. A watch now counts as whole only if it lasts its full time. `TestQuickRestoreInAWatchsLastSecondIsFoundOut` fails without that.
A restore that fits between one watch's end and the next request breaks no watch, but it does end the connection. So that counts as a break, over HTTP/2. Counting each request that took another connection was tried first:
busy clients have several, and a quiet source listed its pods 12 times in 33 s.
A limit on the time between watches was not built, since a slow API server would then be sent more lists. Nor does HTTP/1.1 count, where each list that stops a watch would bring on the next.

## A restart of the API server

Its new cache serves no watch from the old version, so the source listed, and that was a gap though nothing had changed. But etcd still has each version. If the list equals the mirror, only an object that came and
went can have been missed, and it changes the count at some version. The source asks for that count at each, up to 500. Bisecting can't work, since such an object may last for one version.

## Limits

Each pair of histories gives the source the same input.

| Id | One history | The other | The answer | Test |
|---|---|---|---|---|
| doubts-4 | The file is left alone in a stop | It gives the address to another service, and is put back | The line as it was declared. The source has no other word on who has an address, stopped or not | `test/known/doubts/link-rolled-back.py` |
| kube-2 | Pod `db-0` is made with no controller | StatefulSet `db` makes it, and is deleted with `--cascade=orphan` before the source starts | The pod's own name and UID, which are true in both | `TestOrphanHasItsOwnNameUnlessItWasSeenWithItsController` |
| undone-in-a-gap, for a role | A pod's status is written in a gap | That, and it is a gateway for a part of the gap | Each hop with its true ends, not collapsed, and `leases_unwatched` | `test/known/pods/left-open.py role` |

The first and the last are limits by a choice. To claim neither history, each stop would take all static lines, and each gap every pod that changed in it. 0.5.1 did doubt a pod that changed with no write on record, and a file with a later change time. Both now keep their owners, so the script of [pods-18](bugs/pods-18.md) shows its old answer again.

A review confirmed kube-2, and refused the limit for a role: a confirmed edge that ends at the pod claims the first history, and a notice beside it is no fix. It is a known issue again.

Where `managedFields` does show such an edit, the gap now goes to nobody: a pod has changed with no write on record. That takes no time from the record, and only adds doubt. Any other write in the same gap still hides it.
Doubting each pod whose own fields were written was tried too, and took the gap for an unrelated label, which `TestRelabellingThatWasNotWatchedIsNotBackdated` forbids.

## What is left

[kube-7](bugs/kube-7.md) stays open for proxies. A claim of "backend unknown" makes a proxy routeless, and it is then followed to its one callee, which [drew a false edge](bugs/cleats-1.md). That needs proxies to be followed only by their routes first.

## Fine points of a gap

A *gap* is time whose changes the API server no longer has, such as a stop of more than a few minutes. Objects may have come and gone in it, so it gets the notice `leases_unwatched`. The source is sure of an object for a gap only if its UID and resource version are the same afterwards. A pod that has changed still keeps its address and its service. A restart of the API server is no gap if no pod, node or Service has changed, and the store has had at most 500 writes.

| Case | Has no owner, or no route |
|---|---|
| A pod's service label, role or routes, a Service's selector or all its pods' labels, or an address of a node or an endpoint, is edited, even if it is put back at once | The few seconds between two of the source's snapshots |
| A Service that goes by its pods' name, and the ports of any Service | Each gap, since another service's pod may have come and gone behind it |
| The routes of a pod that came or changed in a gap | The gap |
| Such a pod, if its role or its `--service-label` was set after it was made, or it lacks that label, or it has no `managedFields` | The gap |
| A pod that changed in a gap with no write on record in its `managedFields`, as after an edit that was undone | The gap |
| A pod that came in a gap, and was adopted by its controller | The gap |
| A node or an EndpointSlice that changed in a gap, or a pod whose node is `Unknown` afterwards | The gap. A kubelet writes its node's status every 5 minutes |
| A Service that was edited, or whose pods were renamed, or that came and went, or an address that a node or an endpoint had only then | A time that the source catches up on |

The time before the source's first start counts as a gap, with no notice.

A Service with no pods remembers its last backends. After a gap they are only possible, so the calls that it rejects give `uncertain` rows, and it goes by its own name until it has pods again. So are several backends that left while the source was catching up.

A role that a pod was given and lost again within a gap may leave no trace. Its calls of that time are counted as its own.
