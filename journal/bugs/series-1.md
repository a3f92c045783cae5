# series-1: a call was dated wrongly if a covered instant lay among held rows

**Found by** the test of series of exports, as series-1.

**Showed.** An import of one row covered only its instant. The next export's held rows on either side of it went into two imports, and one call counted at its later row.

**Cause.** Only the held rows at covered times were moved into the import of the first held row. A call is dated by the rows of its own import.

**Fix.** All rows that were held together stay together.

**Test.** `TestASeriesOfExportsEndsExactThoughItsRunsAreLateKilledAndOvertaken` in `internal/tools/importer`, seed 104.
