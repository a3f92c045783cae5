# twins-15: an `action` that JSON gave as an object was a good call

**Found by** a tester of the fix of [spools-11](spools-11.md), as twins-15. Release 0.5.0 has it too.

**Showed.** It got only the note "fields ignored".

**Cause.** That name was not among those that decide an outcome.

**Fix.** It is.

**Cost.** None.

**Test.** `TestWhatWouldSilentlyChangeOrHideARowIsRefused` in `internal/tools/records`.
