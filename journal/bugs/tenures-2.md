# tenures-2: a restore lost the time before a version's edit

**Found by** a tester, as tenures-2.

**Showed.** A line that had been edited since the backup had no owner up to the edit.

**Cause.** The fix of [deeds-8](deeds-8.md) parts a claim at an edit, and the earlier part was then forgotten, so a listing lacked it.

**Fix.** A claim is kept while the next is the same tenure under other labels. That costs two claims for each edit, until the workload goes.

**Test.** `TestAListingHasTheTimeBeforeAVersionWasEdited` in `agent/internal/ledger`.
