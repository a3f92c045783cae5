# spools-12: dates with dots were read in both orders in one file

**Found by** a tester, as spools-12.

**Showed.** `02.28.2026` was 28 February, and `03.02.2026` was 3 February.

**Cause.** Dots stood for the day first, but the month first was tried if that failed.

**Fix.** Such a date is refused without `--date-order`.

**Cost.** None. A month-first file with no day over 12 is still read day first.

**Test.** `TestWhatWouldSilentlyChangeOrHideARowIsRefused` in `internal/tools/records`.
