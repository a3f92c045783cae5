# cellars-6: a parked file that one node might not read stopped finality

**Found by** a tester, as cellars-6.

**Showed.** A file had another owner on the log's leader. Finality stood still, and status was healthy.

**Cause.** Only a damaged or missing file was fetched from a peer.

**Fix.** One is after any error, as history's are. Status names a file that no peer gives.

**Tests.** `TestAParkedFileThatMayNotBeReadIsFetchedFromAPeer` in `internal/ingest/flowlog`. The script that showed it passed too, and is deleted.
