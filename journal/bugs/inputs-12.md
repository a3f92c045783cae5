# inputs-12: a CSV file that was cut in its last row was imported

**Found by** a tester, as inputs-12.

**Showed.** `checkout` was cut to `check`, which got 60 calls.

**Cause.** Rows may be short, and a file need not end with a line break.

**Fix.** A last row that is short and has no line end is refused. So is one whose last value is only the start of another in its column, within the file's last block. Any other gets a note.

Left, with a script: a cut inside a last value that no nearby row has whole. Such a file is byte for byte a whole one, since RFC 4180 lets the last row go without a line end. Refusing every such row was tried, and failed ten other tests, whose whole files end so. It would also miss a cut at a line end.

**Cost.** A whole file with such a last row needs a line break.

**Test.** `TestARowThatWasCutShortIsRefused` and `TestALastValueThatOnlyBeginsAnEarlierOneIsRefused` in `internal/tools/records`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). That decision says what became of this bug, and Go tests have replaced its script.
