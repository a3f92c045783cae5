# sheets-7: the manual's `--network` example is refused for the second network (other broken promise)

**Found by** a tester, as sheets-7.

**Showed.** Two networks' files were imported in turn with `--network`, as in the manual. Each also had calls from its own machines to one database. The second was refused, though no caller was common. A regression from the fix of files-3.

**Cause.** The sketch had one range of callers, which ran from the first network's machines to its pods, and so took in the second's machines.

**Fix.** The sketch keeps three ranges of callers and three of callees, for each address family. When there are more, the nearest two are joined. They always take in every address of the file, so no repeat is proved new.

Not taken: ranges for local and for shared ends. An excerpt with other `--local` ranges would be proved new.

Left: networks whose shared callers are the same or interleaved, and call the same callees, still need one command or `--distinct`.

**Cost.** A mark's name has about 410 characters.

**Test.** `TestTheLogsOfNetworksWhoseMachinesCallOneServerAllCount`.
