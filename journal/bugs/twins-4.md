# twins-4: a JSON route with `upstream` in place of `backend` removed the route

**Found by** a tester of the fix of [field-12](field-12.md), as twins-4. That fix caused it.

**Showed.** Release 0.5.0 refused it.

**Cause.** A doubtful name no longer counted among a row's unknown members.

**Fix.** It does again.

**Cost.** None.

**Test.** `TestWhatWouldSilentlyChangeOrHideARowIsRefused` in `internal/tools/records`.
