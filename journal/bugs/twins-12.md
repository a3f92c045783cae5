# twins-12: lone quotes in a middle column joined two rows

**Found by** a tester of the fix of [spools-13](spools-13.md), as twins-12. Release 0.5.0 has it too.

**Showed.** One lease had cart's address and billing's name.

**Cause.** Only the quoted value's own lines were judged, and each was a part of a row.

**Fix.** The record's physical lines are judged, and it is refused if two are rows. One was tried first, and refused a note of several lines in the first column.

**Cost.** None.

**Test.** `TestWhatWouldSilentlyChangeOrHideARowIsRefused` in `internal/tools/records`.
