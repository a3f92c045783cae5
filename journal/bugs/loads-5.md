# loads-5: a rotation between two exporters' rows of a call counts it twice

**Found by** a tester, as loads-5.

**Showed.** A collector's log was rotated between two routers' rows of some calls, and the files were imported in turn. 30 calls were final as 40.

**Cause.** Rows are folded within a file and compared within a command. Nothing told a later command that an import had other observers' rows.

**Fix.** An import records whether its file names one observer, and which, or several. A file with rows within a minute of another observer's in an import that is not at hand is refused.

**Cost.** Such a log needs the file before it after each rotation, and the two must be joined if a call lies across the cut. Folding across files was not built: a file's batches would then depend on its company, and an interrupted import could be finished only in the same.

**Test.** `TestALogOfSeveralObserversCountsEachCallOnceWhereverItIsCut` and `TestOneObserversLogMayBeCutAnywhere` in `internal/tools/importer`.
