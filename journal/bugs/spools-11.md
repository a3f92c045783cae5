# spools-11: an end that JSON gave as an object was dropped

**Found by** a tester, as spools-11.

**Showed.** With Go's `sql.NullTime` as `End`, a call of 9 minutes after the end was the previous tenant's.

**Cause.** Every object or list was taken for an unknown member.

**Fix.** One under the name of an end, a role, an outcome or a direction refuses the row.

**Cost.** Such files need that value flattened.

**Test.** `TestWhatWouldSilentlyChangeOrHideARowIsRefused` in `internal/tools/records`.
