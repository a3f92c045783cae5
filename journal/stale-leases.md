# Stale leases after a restore

**Problem.** A backup lacks the lease events after it, which the sources had seen acknowledged and never sent again. The restored cluster took their next statement of progress, so a job whose address had changed hands was still a final caller seven minutes later. Restarting its agent did not help: it had forgotten the job, and only a source's own release or later acquire ends its lease.

**Options.** Only the last was built.

| Option | Why not, or why |
|---|---|
| Sources keep their events, and replay them | A backup may be a month old, and a directory may be lost |
| A source reads the cluster's leases, and releases those that it doesn't know | Every sender would need a read token, and the same comparison |
| The restore ends all leases, and sources acquire them anew | No state, but a repeat of the original acquire revives nothing. That is what a plain sender would send, and what the manual told it to |
| **Mark what is sent again, and end the rest when the source says that it has listed** | A sender lists as it does after its own restart, and adds one field. The marks are a set of hashes that is dropped with the last stale source |

**The end of a listing names the restore.** With a plain flag, a retry that was meant for an earlier restore would end a listing that had not begun.

**Which time.** A lease that is left out ends at the source's progress in the backup, not at the backup's time: a release from between the two may have been on its way. Retirement uses the backup's time, which an operator knows.

**Routes name no source.** Ending a middlebox's routes with the listing of the source that leased it would lose for good those that another source lists a moment later, since a repeat revives nothing. So routes are swept once, after the last source.

**The agents** keep each tenancy's events, so a listing is one acquire at the cluster's progress and the events since. Exact repeats were the first idea. They are too late or expired on a cluster that never knew the source, as when it began after the backup or the cluster is new.

**Old logs.** Release 0.3.0's first tick after a restore must replay as it ran, so the new rule hangs on a field of the tick, and not on the snapshot's `Restored`.

**Found by the test.** The backup also has each source's instance, so an agent that had been replaced since was refused for a minute. A restore now forgets instances.

**Checked** by `TestRestoreBesideAgentsDrawsNoFalseEdge`: three real nodes are destroyed and restored beside a Kubernetes agent and five static ones, which run on, restart, lose their directory, are retired, or began after the backup. The final edges are exact, those of calls made during the outage too.

**Left.** A source that began after the backup is not awaited. If its first request to the new cluster is a retry that states progress, windows may settle before its listing, and its flows there are unattributed.

## Fine points of a listing

A request with neither that `cluster_id` nor that `listed` may be a delayed one, whose leases have ended at the old cluster. So until the time of the restore has settled,
its events are taken but are no part of a listing, and send nothing again. If a listing then lacks some that still hold, and ends with no `cluster_id`, it gets 400.
For a source that has listed, an acquire or a route from before the restore stays in that doubt however late it comes. The answer to such a request has `"send_again": true`.

| From the backup | Ends |
|---|---|
| A lease, route or word on readiness that its source's listing leaves out | At the source's progress in the backup |
| Those of a source that you retire instead | At the backup's time |
| A lease that release 0.2.0 or earlier stored, and nobody sends again | At `settled_before`, when the last source has listed or is retired, since it names no source |

**Keep reading the answers.** An acquire or a route from before the restore that you first send after the listing may have ended, with its
end lost. Settling waits at its time. Unless its release has come, you get `must_list` again once the cluster is ready to settle, or at your `last`.
If that listing leaves it out, it never holds. If the source is retired instead, it counts only once it is sent again. So does one that came without the new `cluster_id`, if its source stops. An `end` or a later tenant makes no difference.

An acquire that is left out holds on if it only renews one that is listed, for the same workload and service.
A lease that several sources have sent holds while one of them stands behind it. One that was retired, has left it out, or had
stopped at the backup and has not listed, does not. Nor does an import, or any request with `events_only`: of the rows that name a stale
source, its listing spares only those that are new to the cluster.

A source that had ended or been retired, as an import's has, is not awaited. An event that was lost may have ended any of its leases or
routes, so **they count only once somebody sends them again**, as they were first sent, and with the new `cluster_id`. Until then, from the backup's `settled_before` on, their
flows are unattributed or unresolved, `whois` says `two_claims` or `unsure`, and answers warn with `restored`. Import or send again those that still hold, and
release the others. To leave no gap, [declare](../docs/finality.md#sources) a lease source first, and retire it afterwards.
The same goes for a route that release 0.4.0 or earlier stored, since it names no source. While a source at work gives the same owner or route as an import, that holds.

If such a source [comes back](../docs/finality.md#sources) it gets `must_list`, with a new `restored_at`, and is
awaited until it lists or sends `last`. An import never lists, and ends nothing. The cluster can't know of a source that began after the backup, so it settles nothing in its
first 30 s, nor while closing pauses: for as long as the backup is old, up to `outage-pause`. [Announce](../docs/finality.md#announcing-senders) each such source with `--await-leases`, so that it is awaited and gets `must_list`. With `--replacing`, any that comes in that time gets it. Tenants that came and went between the backup and the listing are
unattributed, unless they are sent again. No range owns that time [in your scope](../docs/scopes.md#gaps). Nor does another source's claim that yields, such as a static line. One that yields `for_good` stays only possible afterwards too, until it is revised to yield otherwise or to begin later. Ranges and claims keep what a sender of claims has not [`forgotten`](../docs/addresses.md#epochs), and all of it if the listing's `complete_before` is no later than the answer's `progress`, which says that you will send all of it again. A later epoch loses nothing, unless it breaks that promise before its source's progress has passed the restore. `whois` warns of that time with `restored`.

**At another cluster** one source is stale in the same way, and lists in the same way. Repeat each answer's `cluster_id` in the next
request, as the Go client does: a new or restored cluster, or one that the source comes back to, then answers `must_list`
with a new `restored_at`. Its time there is lost as in a restore, which at an empty cluster is all time before the listing. A restarted program has no `cluster_id` to repeat, so found such a cluster with `--replacing`, which has every source list. A sender that has lost track of what it sent asks for that with `"relist": true`. A listing ends no lease that has its release, unless it is from the backup. Nor does it end one whose whole term has passed since the progress, or that came with its successor in requests that name another cluster, unless a restore or a restart may have lost its release. The address of a lease that it ends goes to no range, and to no claim that yields `meanwhile`, before the listing. The events of a request that names another cluster are no part of it. A `last` ends a source at a cluster
that has nothing of it; it must list if it comes back.
