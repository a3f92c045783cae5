# sheets-7: the manual's `--network` example is refused for the second network (other broken promise)

**Found by** a tester, as sheets-7.

**Showed.** Two networks' files were imported in turn with `--network`, as in the manual. Each also had calls from its own machines to one database. The second was refused, though no caller was common. A regression from the fix of files-3.

**Cause.** The sketch had one range of callers, which ran from the first network's machines to its pods, and so took in the second's machines.

**Fix.** The sketch keeps three ranges of callers and three of callees, for each address family. When there are more, the nearest two are joined. They always take in every address of the file, so no repeat is proved new.

Not taken: ranges for local and for shared ends. An excerpt with other `--local` ranges would be proved new.

Left: networks whose shared callers are the same or interleaved, and use the same ports to call the same callees, still need one command or `--distinct`.

It also keeps the range of the source ports, which proves a log's row new if its port is outside. A row without a port may have any, and captures don't use it. With that, `TestOtherCallsOfAnImportedFilesTimeCount` and `TestAFileThatRepeatsAnothersFlowsIsRefused` are again as they were before the fix of files-3, which had weakened them. `TestOtherCallsBetweenTheSameAddressesCountInOneCommand` now has its second file's ports among the first's.

**Cost.** A mark's name is longer. No release has placed marks; those of builds before this fix are not read.

**On the real programs.** The tester's script is lost and could not be rerun, so the case was written anew. Before the fix, the second file was refused. After it, all 1,200 flows counted.

**Test.** `TestTheLogsOfNetworksWhoseMachinesCallOneServerAllCount`. `TestALogWithItsPortsLeftOutIsNotTakenForOtherCalls` guards the ports' range.

**Since 0.5.0** [imports have feeds](../import-feeds.md). A file that shares time with an earlier import of its feed and network is known again or refused, with no sample, sketch or mark. That replaces the fix above, and what it left.
