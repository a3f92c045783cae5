# bugles-19: a new caller's calls to a dead service's last address made no outage

**Found by** a tester, as bugles-19.

**Showed.** web was renamed as db died, and 9,000 of 9,000 calls failed with no page.

**Cause.** Calls to a released address counted only for callers that the service had had. That was meant, since a stranger may have wanted another service.

**Open.** ac957266 counted them if the service had no address left, and had answered at that port. That paged for finished jobs ([lamps-3](lamps-3.md)), and was undone. Counting only failures that have lasted for minutes has not been tried.

**Test.** `go run ./test/known bugles-19` shows it.
