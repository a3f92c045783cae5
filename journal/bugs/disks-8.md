# disks-8: large announcements stopped a flow log's counting

**Found by** a tester, as disks-8.

**Showed.** After three valid requests announced 120,000 probes with long names, one log counted nothing more.

**Cause.** A count carried all undeclared probes, and an entry of over 48 MiB is refused. Control dropped announcements only after a count.

**Fix.** A count carries at most 4 MiB of them, and the position of the first announcement that it leaves. While there is one, the log closes nothing and lets go of no position from there on, so control keeps it. The refused entries were never logged, so a cluster in that state goes on once it is upgraded.

**Cost.** Closing waits one count for each 4 MiB.

**Test.** `TestAnnouncementsThatFitNoOneCountAreAllDeclaredBeforeAnythingCloses` in `internal/ingest/flowlog`.
