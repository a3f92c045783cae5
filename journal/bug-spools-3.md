# spools-3: a restarted `LeaseSource` could not end a lease whose release it had lost

**Found by** a tester, as spools-3.

**Showed.** The previous tenant kept a job's calls in final windows, whether the program sent its current leases with `Send` or with `List`.

**Cause.** `List` was a listing only if the cluster had asked for one, and the manual called `Send` safe.

**Fix.** An unasked `List` first sends `relist`. The manual now says to call it after a restart.

**Cost.** One more request. `Send` can't be mended: a program that sends what holds now, and one that goes on from a durable cursor, make the same calls, and ending what is left out would end all the second one's leases. Its progress is its word that nothing is missing.

**Test.** `TestAListThatNobodyAskedForIsStillAListing` in `client`.
