# twins-9: a `valid_to` in the year 9999 refused a lease table

**Found by** a tester of the fix of [field-12](field-12.md), as twins-9. That fix caused it.

**Showed.** That is how warehouses mark a current row.

**Cause.** The column is now read, and the time is out of range.

**Fix.** Such an end is none.

**Cost.** None.

**Test.** `TestWhatWouldSilentlyChangeOrHideARowIsRefused` in `internal/tools/records`.
