# files-3: importing a log again after it has grown counts its old lines twice

**Found by** a tester, as files-3.

**Showed.** 100 lines, then 101, gave 201 flows.

**Cause.** A cluster knows a file by a hash of all its flows, and nothing of the flows themselves.

**Fix.** Before its flows, each file leaves a mark: a source whose name holds the fingerprints of its earliest and latest flows and of the two with the least hashes. An import asks for the marks (`GET /v1/imports`, with the flows token), and refuses a file that has all four of another's, or one with a source port where their times overlap. Batches that the cluster would refuse as too old are not sampled, so a trimmed file may come again.

Not taken: counting the shared lines once by the hash of each prefix, which serves only a log that grows at its end; refusing on any one equal row, since distinct calls give equal rows without source ports, or in the second at which a log was rotated.

**Excerpts.** Five lines from a log's middle still gave 305 of 300 flows. Four samples can't show that a file is an excerpt, so the question is turned round: a file within earlier ones' times must prove that it is none. The mark now has that time, and 72 bytes that keep the least hash in each of 72 bins. A flow with a lesser hash is certainly not in that file. With no such flow the file is refused, unless its windows are final or the user gives `--distinct`. No excerpt passes, however it was chosen.

Not taken: a Bloom filter, which fills up in the 512 bytes of a name.

**Some lines among new ones.** Such a file has that proof, and passed. No mark of a fixed size can tell one repeated line from a new one, so the rule is now that every flow which could still count must be proved new, or the file is refused short of `--distinct`. The sketch also bounds the callees and notes the networks, so that one server's or network's log is told from another's. Files of one command are compared in full: the fingerprints of their rows with source ports are sorted in temporary files, 4 million at a time.

Left: repeated lines with no source ports in one command, since distinct calls give equal rows, and those in the whole second in which two files meet.

**Cost.** Two more passes over the staged flows, one more source for each file, and one more request. An import needs every flow log to answer before it starts. A mark's name has about 280 characters. A file of other calls between the same addresses is refused while it shares open windows with an imported one, and so is a rotated log whose lines are out of order at the cut. It needs `--distinct`, or that file in the same command. Files of one command and one time take another pass and a sort.

**Test.** `TestOneRepeatedLineAmongNewOnesIsRefused`, `TestOtherCallsBetweenTheSameAddressesCountInOneCommand`, `TestTheLogsOfServersWithTheSameCallersAllCount`, `TestAnExcerptOfSeveralImportedFilesIsRefused`, `TestAnExcerptIsRefusedBesideItsImportedFile`, `TestNoExcerptOfAnImportedFileCountsAgain`, `TestOtherCallsOfAnImportedFilesTimeCount`, `TestAFileThatRepeatsAnothersFlowsIsRefused`, `TestALogThatGrewSinceAnInterruptedImportIsRefused`, `TestFlowsThatWereRefusedAsTooOldMayComeAgain`. `TestEverySourceHoldsTheWatermarksUntilAllIsIn` asks of a mark only that it precede the flows.

**Since 0.5.0** [imports have feeds](../import-feeds.md). A file that shares time with an earlier import of its feed and network is known again or refused, with no sample, sketch or mark. That replaces the fix above, and what it left.
