# back-test-1: the browser test of Back stepped to before a new fleet's calls

**Found by** a test, `TestHandlingAndLostNodes`, in a run of CI at a6067db5 on a busy machine.

**Showed.** `#confirmed-callers holds [], want "mobile"`. Played alone, the story failed 4 of 5 times.

**Cause.** It steps back a minute, and a new fleet's calls are only 50 to 60 s old. It gets a new fleet only on a crowded machine, since [browser-fleet-age](browser-fleet-age.md).

**Fix.** It first waits until the calls are over a minute old. Its checks are the same.

**Cost.** Up to 20 s of the test's time.

**Test.** `go test -run TestHandlingAndLostNodes/Back ./internal/serve/web`.
