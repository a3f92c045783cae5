# Where paths end

**Problem.** A blast radius went on through any name but `(unattributed)`. Customers call checkout and an archiver uploads to an outside store, so with `0.0.0.0/0 internet` the archiver was a confirmed dependant of checkout's database. A kubelet's health check and a host's metrics agent did the same through `node:a`.

**Rule.** A path goes on only through a name that is one program. It ends at a range, a `node:` name and `(unattributed)`. The answer names each end that has callers, and `through` follows one.

| Option for knowing a range | Why not |
|---|---|
| Its name | `internet` is the user's word, and may be one program's |
| A mark on the service, kept as roles are | A database that was a /24 for a day would end paths for good. It changes the snapshot, and misses ranges that ended before the upgrade |
| **Ask the lease table who held a prefix in the asked time** | Chosen. It needs no stored state. Ranges sort last in an archive file, so only its last blocks are read, and only for an old range. The result is kept with the shared graph |

A region marks the ranges among the names that it shares, so a range of any region ends the fleet's paths.

Listing the callers beyond as `possible` was rejected: every service that calls out would be in every radius that the internet reaches.
For the same reason `path` names an end only if a second search, through all ends, finds a chain over it. Otherwise each empty answer would list the fleet's machines.

**Tested** by `TestABlastRadiusHasNoBystanderAndSaysWhereItMayLackACaller`: 200 seeds of programs that call each other, of which the map sees only names. No service is listed that has no chain of programs to the root, and none that has one is left out without a stop.

**Noticed.** A pattern with no `*` matched any name that began and ended with it, so `path r db` could answer for `renderer`.

**Went wrong.** To spare the disk, a range that had been archived before the asked time was not looked for, so quiet calls were followed through it. Paths now read the archive's last hour, for the services that memory does not show as ranges. `failing` has no quiet calls, and reads no more than before.
It also took a range for a service that the network had cut off, which then explained a database's outage two calls away. No end of a path is taken for cut off now.
