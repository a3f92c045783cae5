# Unwatched time belongs to nobody

## The problem

An address with no tenant is its narrowest range's. So a tenant that its source never reported has its calls given to `internet`, or to a static line.
Release 0.5.1 guessed twice where such tenants may have been. The cluster took the /24s in which the source had leased, and the Kubernetes source kept up to 512 prefixes around its pods.
Each fix of a guess brought a story just outside it: listings-1, pods-21 and heirs-11. After a restore there was no guess, so every range lost the time (restore-range).

## The rule

While a source may have had a tenant that it did not report, no range and no claim that yields owns an address in its scope. No scope means every address.
One function does that for a restart, a restore, a move, and what the source itself calls `unwatched` or `unreported`. The cluster's guess stays only to replay 0.5.1's entries.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Where does a wider range lose its time? | On each part of the scope, at once, whether or not the range has come | Only under ranges that are there. A passed-over source's range may come after the part is fixed, and then had to lose the time everywhere |
| Which scope, for a range that comes later? | The one at the time of the gap, which is stored with it | The present one. It may have narrowed since |
| A single IP or a whole range in the scope | A doubt that any known tenant hides, so a file keeps the lines that it is sure of | A plain doubt, which takes all of a static file for one edit |
| A pod whose address was never reported | A new field, `unreported`, with the node's pod ranges if pods keep to those | `unwatched`, as first tried in the review. Each forced deletion would give a notice and take the whole scope. Saying nothing for such nodes, as before, leaves a narrower range inside the node's with the pod's calls |
| The Kubernetes source's scope with no `--scope` | Every address | The nodes' pod ranges, their addresses and the ServiceCIDRs. A node, a load balancer or an outside endpoint that came and went in the gap is in none of those, so that is a third guess. See [what an agent states](source-scopes.md) |
| A list that stands in for a silent watch of pods (strays-4) | `unreported`, in all nodes' ranges if pods keep to those. Known pods keep their time. It counts only if a list at version 0 shows the API server's cache ahead of the watch, and one more watch brings nothing | Counting every such list, which took all static lines of a healthy cluster with default etcd (bookmarks-1). Counting it as missed, which once left 50 of 60 calls of a quiet cluster to nobody. Silent watches of nodes, Services and EndpointSlices get the same check, and take the whole scope |
| A restored source's scope | Every address from the backup's fixed time, until it states one | The backup's, since it may have told the old cluster of a wider one. Taking its lost time from all ranges as it is passed over, which made 5 of 48 generated estates differ from their recomputation (restore-1) |
| The scope of the time that a restore lost | The backup's and the one that the listing states, which must have all that was leased in between. A static source that has dropped a line of that time lists with no bounds | Every address, which is restore-range |

The restored scope has a price. While a source that was silent at the backup stays so, all later flows are parked, and no lease event is archived.
Two tests had asked otherwise. One now measures its day of flat memory before the restore, and the other lets flows after the backup be parked.

## Who reserves a pool

The Go client first leased its scope to `(unattributed)` itself. That left out senders over HTTP. It ended another source's plain lease of the same prefix for good, since it was a later acquire (reserves-1).
And a restarted program could not release what its predecessor had reserved (reserves-2). The cluster knows the scope and its history, so it now makes the claim, with no `since`, which ends nothing.

| Question | Chosen | Rejected |
|---|---|---|
| Another source's lease of that very prefix | The reservation prevails, with no notice | Giving way to it, which gives it the calls between tenants and a lost tenant's. Two claims, whose notice blamed two sound sources |
| When does it end? | At the source's progress as it leaves the prefix out | When the prefix leaves the scope, which goes by the sender's clock, and so is far off in a replay |
| Which scopes? | Those that say `scope_reserved`, as the Go client's do. The agents' may be wider than their pools, and don't | All, unless they say `scope_shared` |
| A pool inside the source's own `scope_ranges` | Not reserved, since the source has named its owner | Reserving it, as the Go client first did |

Reserving by default was built first. A sender of scattered addresses must state a wide scope, so that took names from ranges in 10 of a tester's 26 stories, against the contract.
The warning was that every generator had to opt out. They bypass HTTP, so none saw that the decoder dropped the opt-out; a test now sends it every field.
`TestAPoolKeepsRangesOffForJustAsLongAsItIsInItsScope` has the new rule.

## A range with no scope inside it

With a reserved scope, its prefixes are kept from ranges from the first open time on, and both stories end with no owner. Without one:

| Story | Inputs | One history | The other |
|---|---|---|---|
| k-25 | `0.0.0.0/0` is `internet`. A tenant releases 10.0.0.7 at 100 s, and a call to it fails at 105 s | The scheduler has kept the address, and the call was for the dead tenant | It has gone to a machine of the range, which was called |
| shifts-1 | An empty cluster gets a range from 0 s, a call from one of its addresses at 100 s, and a new source's listing at 400 s | That source never ran before, and a machine of the range called | Its tenant called, and only a lost cluster was told |

In all four the address lies in the range and no reported tenant has it, which is all that a range's name says. `whois` gives the prefix, and no workload of that address.
But an edge's row had only the range's name, and was confirmed, with no notice. That claims the second history, so a review refused both limits.

| Option | Verdict |
|---|---|
| An address that has had a tenant never goes to a range | It breaks the documented fallback, and takes a record of every address for ever. Ending that record after a time is a threshold |
| Refuse a range beside a source with no scope, or such a source | That is every sender written for 0.5.1 |
| A source's first listing begins with a gap | The cluster can't tell it from a replay, whose ranges would lose all their history |
| **The answer says what a range's rows count** | It has each range's prefixes under `ranges`, and every interface says that they stand for any address with no known tenant, a scheduler's too. That is true in all four histories. `k-25/no-scope` asserts it |
| **The operator says that a cluster replaces another** | That is the fact that shifts-1 lacks. With `--replacing` the first tick resumes an empty backup, so the rules of a restore apply, and no new ones. `--await-leases` could not stand for it, since replays use that too |

A second reader refused both again, so they are known issues. The row is still confirmed under the range's name, and its failures are still that name's. What `ranges` adds is said of every range, so it only weakens the promise.
`--replacing` ends shifts-1 where it is given. Without it the answer is that same row, and `shifts-1/no-scope` runs only with it. A region gives only the prefixes that its own lease table has.
Questions find them in an index that reads each event and each archive file once. A blast radius had read all of those each time.

## Tests

`TestAGapTakesAllThatItsTenantsMayHaveHadAndNothingElse` generates ranges, lines and scopes. Every address that a tenant may have had must be nobody's in the gap, and every other must keep its name. Before the rule, 144 of its 150 seeds with a restart, a restore or `unwatched` failed.

The generated fleets of `TestSourcesThatArePassedOverLeaveNoWrongOwner` had left lost time out of their bound, and took that time from the cluster's own state. So the bound could not see a cluster that lost too much.
They now leave out only the time from a source's progress at the backup to its next. The bound of three quarters then failed, with 73.9%.
The cause was in the cluster: a sender of claims that opened again soon after a restore lost its time a second time.
With that mended it is 75.001%, and 20 s too much lost time, planted in both cluster and model, fails it. Their first bound, two thirds of all seconds, is still missed, with 63.6%.
A cluster and a model that lose no time at all reach 75% of all seconds, and passed, because those fleets never forgot a tenant that the backup lacked.
`TestTenantsThatARestoreHasLostLeaveNoWrongOwner` has fleets that do, and the truth then shows the wrong owner. They name 62.7% of all seconds.

Of 96 generated estates, two failed at first. In seed 36 a restored source's lost time was taken from a passed-over range before that source had every address, so bounds now keep the time from which each part counts.
In seed 87, which failed before too, the model lacked that a retired source's routes count no longer after a restore.

Random pods, seeds 7100 to 7114, of which ten have faults: 33,940 calls, none wrong, and 22.4% unattributed both before and after. Those have no ranges, so the rule takes nothing from them.

On a real API server, 100 s of gentle pods with no fault gave no wrong edge, and these shares, which vary with the threads' timing. Its nodes have no pod ranges, and another source has one static line.

| Program | Unattributed | Notice |
|---|---|---|
| Before | 3.9% | None |
| After, with `--scope` | 5.2% | None |
| After, with no scope | 4.4% | `leases_unwatched` |

A pod that crashes between two statuses may have run anywhere, and so took the static line for that time. But a kubelet turns `PodReadyToStartContainers` false before it makes another sandbox,
so the runs since that condition's last change were at the pod's present addresses, and take nothing.

What is left is a limit. A crashing pod is deleted, on a node with no pod range and with no `--scope`. After its last status it stayed where it was, or it got a sandbox at the static line's address.
The source reports that time (`TestCrashingPodThatIsDeletedKeepsRangesOffEveryAddressSinceItsLastStatus`), and the answer gives it to nobody, with the notice (`TestUnreportedTimeWithNoScopeTakesAStaticLineWithANotice`).
