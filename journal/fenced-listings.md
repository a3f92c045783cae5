# A listing is fenced and complete

## The problem

Claims have epochs: a request of a closed one changes nothing. Plain events had no such fence. A request that was made before a restore or a
restart counted as part of the listing after it, though the release of its lease had been lost. Each earlier fix had covered one shape: an open
lease in a request that names the old cluster. Terms, leases with a successor, repeats and senders with no `cluster_id` were all left.
Readiness had an exception for listings with no word of it, which was wrong in both directions.

## The rule

After a restore, a restart or a retirement, a source's leases, routes and readiness count only once it has restated them under the new token.

| After | The token | Without it |
|---|---|---|
| A restore | The new `cluster_id`, or `listed` with the new `restored_at` | The event is stored, but lists nothing and vouches for nothing. A listing that leaves it out ends it as it begins, unless it has its release. If its source stops, it gets a rival |
| A restart | The `run` that ends the listing | The event is no part of that listing |
| A retirement | Any listing that follows | The plain events stay ended |

Readiness that a listing leaves out is unknown. A word from after the listing's own time is decided by a second listing, as an acquire is.

## How it was measured

`TestNoRestartOrRestoreGivesAWrongOwnerOrAWrongUnready` generates a scheduler's true history, with terms, early releases, handovers with no release, and readiness.
Its sender loses events as it restarts, or has its cluster restored, and old copies of its requests arrive for 10 s. Half the senders repeat no `cluster_id`.
Each row has 20 seeds and 6,120 seconds of addresses.

| Fault | Seeds with a wrong or needlessly missing answer, before | After | Exact seconds before | After |
|---|---|---|---|---|
| None | 0 | 0 | 6,120 | 6,120 |
| Restart | 5 | 0 | 6,018 | 6,001 |
| Restore | 8 | 0 | 5,761 | 5,520 |

The seconds that are lost were guesses that happened to be right: leases whose early release might have been lost, and was not.
The replay of 18,697 entries that release 0.5.1 logged gives the states that it had.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| A listing in several requests with no `cluster_id` | 400 as it ends, but only if it would end something that came without the id and still holds | Ending those in silence. Refusing every listing without the id, which would break the many that take one request |
| Is a `clock` later than the restore a token? Is `fresh`? | No | A retry moves its clock on, and a fresh request can be delayed like any other |
| A Go program's first request, which can't have the id | It is sent once more if the answer has `restored_at` | An empty request before every first one, which all programs would pay for |
| What an overtaken run sends during a listing | Kept by run, and counted if that run ends the listing | Dropping it. A live run with a slow clock looks overtaken, and would lose its whole listing |
| A retired source that lists before the others have caught up | The cluster keeps what it has listed, and renews that before the watermarks move | Holding settling until it lists again, which a program that has closed never does |
| A renewal of routes while another source is passed over | It waits, and the leases don't | Going by the other's scope, which bounds addresses and not ports |

## What failed

Treating terms as unconfirmed made second listings more common. Those then ended terms that had begun before the source's progress and run out
since, though nothing had been lost: 4 of 30 seeds. A listing that only confirms now spares every term that has run out.

## What the fence does not cover

It first stood only until the time of the restore was fixed, so a request with no `cluster_id` that was delayed for over 30 s brought a tenant back (fence-1).
Now a start from before the restore stays in doubt for good, if its source has listed since. The source is asked to list, or the lease gets a rival if it has stopped, and the answer has `send_again`.
Keeping the whole fence for good was rejected: a restart's first request has no id, and would be no part of its listing months later.
A source that began after the backup and repeated no id never listed. Now it does if `--await-leases` names it, or with `--replacing` if it is first heard before the restore has settled. It may end in place of that, as one that had stopped may.
Asking every such source was built first. But a new sender that never lists then holds settling for good, and the fault test of regions starts some right after a restore, with earlier acquires. So the unannounced source stays a known issue.
Taking its first request for one to another cluster was tried first, and a job that sends once could then not close.

## An empty cluster, and a sender that repeats no `cluster_id`

This is a limit. An empty cluster gets heartbeats from a source. In one history the source is new, and has no leases. In the other it has sent its
leases to an earlier cluster. The requests are the same. The cluster names no tenant, so those flows are unattributed. A range of another source that covers the address gets them, as it does for any machine that no source reports.
The answer then [says what that range stands for](unwatched-time.md#a-range-with-no-scope-inside-it), and `--replacing` supplies the fact.
The test is `TestAnEmptyClusterAsksOnlyASenderThatRepeatsClusterIDToList`.

## What a lost tenant may have ended

Another source's lost tenant may have ended a claim that yields for good, and that claim's source can't know. So the claim stays only possible after the gap, until
it is revised to yield otherwise or to begin later. A repeat or a new label shows nothing. The agents yield so only for what is unreachable, so few calls lose their owner.

After a restart of a source with no scope, that is a limit. A line yields for good from 10 s, and the scheduler is away from 100 to 200 s. In one history its tenant had that address from 120 to 150 s, and ended the line.
In the other none did. The requests are the same, and from 200 s on the answer is no owner, with a notice. `TestAClaimThatALostTenantMayHaveEndedIsOnlyPossibleUntilItIsRevised` asserts that after a restore, and `TestARestartWithNoScopeLeavesALastingClaimToNobodyWithANotice` after a restart.

That holds for a claim that states its end too, up to that end. In the generated fleets it costs 345 of 108,000 seconds their owner.
A first version (09bccc7e) was not merged, since its test credited the cluster with whatever its model lost to the same doubt. [The exception now comes from the generated truth](changed-tests.md#the-floor-of-the-generated-fleets).

A plain acquire yields for good too, but nearly every lease of a sender of events is one. Doubting them would leave them all without an owner for life after each restore,
so a listed one is believed. So is the later of two sources' plain acquires of one address. Each has two histories with the same requests, but the answer claims one of them.
They therefore stay known issues, and are no limits.
To claim neither, a plain acquire could never end another source's lease, which is the first rule of ownership and what a sender with no releases relies on. `until_released` is the missing fact, and only the sender has it.

## Fine points of the Go client's listing

What `List` leaves out ends where the source had got, even if an earlier call had it. With a zero time, the listing goes on until a `Send` states one. After a restart, what it leaves out from after its time is decided by a second `List`, for which settling waits. So is what a delayed request of the earlier run brings after the `List`; during it, such a request counts for nothing. A service whose readiness is left out is neither ready nor unready until a later word. It brings back what a retirement took.

Tenants may have come and gone during a restart. So from the program's last progress to its `List`, ranges and [claims that yield](../docs/addresses.md#claims), such as static lines, have no owner [in its scope](../docs/scopes.md#gaps), and that time gets `leases_unwatched`. Without `SetLeaseScope` that is every address. Don't call `Close` for a restart: the stop then settles with those owners, and gets only the notice. A program that goes on from a durable cursor, and so loses no event, sets `Resumes` and need not list as it starts, unless its source has been retired since it last listed.

`Close` fails while the cluster awaits a listing, unless the earlier sender had closed too, or the cluster has nothing of the source. The leases then stand as they were sent.
