# sheets-8: the rerun of an interrupted import is refused, with its holds in place and no word of them (hang, small)

**Found by** a tester, as sheets-8.

**Showed.** `import leases.csv a.csv` was interrupted among its leases. Then b.csv, with other calls between the same addresses, from the same range of ports, at that time, was imported. The rerun was refused with "Nothing was imported", and no word of its two holds. A regression from the fix of files-3.

**Cause.** a.csv had no mark yet, so b.csv went in unchecked, and its mark can't prove a.csv new. The refusal came before the import looked for earlier holds.

**Fix.** In part. The refusal now says that the import is unfinished, that `--distinct` finishes it, and which sources hold.

Still open: the same command does not finish it. Nothing that the cluster keeps tells a.csv from a file with some of b.csv's lines, so taking it would be a guess. It passes with b.csv in the command, or with `--distinct`. Placing the mark before the leases would only move the refusal to b.csv, and would refuse a log that has grown since the interruption.

**Cost.** A refused import with lease events makes one more pass over its files.

**On the real programs.** The tester's script is lost and could not be rerun, so the case was written anew. The rerun is refused, and its windows are not final after 25 s, both before and after the change.

**Test.** `TestARefusedRerunNamesItsHolds`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). A file that shares time with an earlier import of its feed and network is known again or refused, with no sample, sketch or mark. That replaces the fix above, and what it left.
