# ferries-5: a deleted Service that had two backends does not page

**Found by** a tester, as ferries-5.

**Showed.** Its caller went on dialling its address, and all calls failed for 3 minutes with no page.

**Cause,** by reading. The Service's own name has never had that caller, and a new caller's calls to a released address count for nobody ([bugles-19](bugles-19.md)).

**Open.** There has been no attempt. `go run ./test/known ferries-5` shows it.
