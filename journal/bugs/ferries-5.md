# ferries-5: a deleted Service that had two backends does not page

**Found by** a tester, as ferries-5.

**Showed.** Its caller went on dialling its address, and all calls failed for 3 minutes with no page.

**Cause,** by reading. The fix of [bugles-17](bugles-17.md) asks for the role of a released address, which its rows don't have.

**Open.** There has been no attempt. `go run ./test/known ferries-5` shows it.
