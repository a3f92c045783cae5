# field-7: a row that says that no opener was seen was drawn backwards

**Found by** a tester, as field-7.

**Showed.** Zeek's `OTH` rows made a database a confirmed caller of its client.

**Cause.** `OTH` was read only as "not failed".

**Fix.** Such a row is undirected, unless its ports support its direction by the rule for captures.

**Cost.** Those rows leave the totals. A file that has such rows and was imported by 0.5.0 is not known again.

**Test.** `TestRowsThatShowNoOpenerAreDrawnAsNoCall` in `internal/tools/records`.
