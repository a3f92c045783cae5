# files-3: importing a log again after it has grown counts its old lines twice

**Found by** a tester, as files-3.

**Showed.** 100 lines, then 101, gave 201 flows.

**Cause.** A cluster knows a file by a hash of all its flows, and nothing of the flows themselves.

**Fix.** Before its flows, each file leaves a mark: a source whose name holds the fingerprints of its earliest and latest flows and of the two with the least hashes. An import asks for the marks (`GET /v1/imports`, with the flows token), and refuses a file that has all four of another's, or one with a source port where their times overlap. Batches that the cluster would refuse as too old are not sampled, so a trimmed file may come again.

Not taken: counting the shared lines once by the hash of each prefix, which serves only a log that grows at its end; refusing every file whose times overlap an earlier one's, which refuses another machine's log; refusing on any one equal row, since distinct calls give equal rows without source ports, or in the second at which a log was rotated.

Left: an excerpt from the middle of a file, a partial overlap of files with no source ports, two imports that start in the same instant, and a file that 0.4.0 imported. The first could be told only if the cluster kept something of every flow.

**Cost.** Two more passes over the staged flows, one more source for each file, and one more request. An import needs every flow log to answer before it starts.

**Test.** `TestAFileThatRepeatsAnothersFlowsIsRefused`, `TestALogThatGrewSinceAnInterruptedImportIsRefused`, `TestFlowsThatWereRefusedAsTooOldMayComeAgain`. `TestEverySourceHoldsTheWatermarksUntilAllIsIn` asks of a mark only that it precede the flows.
