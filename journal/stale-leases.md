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
