# sheets-2: so does one whose log has two networks and has grown (hang)

**Found by** a tester, as sheets-2.

**Showed.** An import of a log with rows of two networks was interrupted among its leases. The log grew, the rerun exited 0, and the first hold stayed for ever. A regression from the fix of reruns-1.

**Cause.** A hold was named after a prefix of the file's batches. Those are ordered by scope, so new rows of one network came before old rows of the other.

**Fix.** Each scope of a file has its own hold, which holds all of the file's windows. An import with only one network's rows leaves the other's hold.

**Cost.** One source for each scope of a file, if the import has lease events.

**On the real programs.** The tester's script is lost and could not be rerun, so the case was written anew. Before the fix, a log that grew from 100,000 to 140,000 rows was not final after 25 s. After it, all counted.

**Test.** `TestAnImportIsFinishedThoughALogOfTwoNetworksHasGrown`.
