# sniffs-9: the next export could not finish an interrupted import, or dated its calls wrongly

**Found by** a tester, as sniffs-9.

**Showed.** After a kill, an export that began 30 s later got `conflict`, or had 39 calls final in the wrong window.

**Cause.** The rows that date the calls at a cut were kept by their numbers in the first file.

**Fix.** They are counted from the import's last row. From cluster version 9 on the origin also has a hash of the dated flows. If that differs, as when late rows lie among those rows, all later rows are tried, and then the export is refused before it sends anything.

**Test.** `TestASeriesOfExportsEndsExactThoughItsRunsAreLateKilledAndOvertaken` in `internal/tools/importer`.
