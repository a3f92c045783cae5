# kube-5: a source did not see that the map and its directory disagreed

**Found by** a tester, as kube-5.

**Showed.** A source was pointed at a second map and back, or started on an earlier copy of `--dir`. A pod that had ended meanwhile kept its address for good, and its successor's calls were final as its own.

**Cause.** The source listed again only if the map had no progress for it, or had been restored. And only a restore made a listing end what it left out.

**Fix.** The book keeps the map's ID, so a return is noticed as in bugs/backup-5.md. The book is saved before it is sent, so a map with more progress than it shows that the directory is old or empty. The source then starts a new book after that progress, and asks for a listing with `relist`. Listing from the old book was rejected: it would acquire again the pods that it wrongly takes to be running.

**Cost.** The time from the map's progress to the listing is unattributed for tenants that the source no longer knows. Routes name no source, so a listing ends any that it leaves out for a middlebox that this source has leased, as after a restore.

**Tests.** `TestSourceListsToAMapThatItComesBackTo` and `TestSourceOnAnEarlierCopyOfItsDirectoryListsAfresh` in `agent/internal/ledger`, and `TestSourceThatMustListAloneEndsOnlyItsOwnLeases` in `internal/leases/control`.
