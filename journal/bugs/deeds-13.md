# deeds-13: one pod with no address stopped finality, beside a large static file

**Found by** a tester, as deeds-13.

**Showed.** With 30,000 static lines, finality stopped within a minute of a node's death.

**Cause.** The source repeated the growing gap each second, and each piece took a record for each line.

**Fix.** As for [brinks-3](brinks-3.md). Finality now stays 105 to 115 s behind. A node still grew from 116 to 387 MiB in the script's 200 s.

**Tests.** `largegap_test.go` in `internal/leases/control`. The script that showed it passed too, and is deleted.
