# sheets-3: rotated captures can't be imported oldest first, and the refusal's advice is refused too (other broken promise)

**Found by** a tester, as sheets-3.

**Showed.** Of rotated captures 0, 1 and 2 with one long connection, `import 2` was refused with the advice to give both, and `import 1 2` was refused as a certain repeat. Only the whole chain worked. A regression from the fix of bounds-4.

**Cause.** Capture 1 had gone in as its share of `0 1`, under another ID than it has at the head of `1 2`.

**Fix.** The mark of a rotated capture alone says that its file is that capture's share. A capture that equals such a mark, and comes with a later one, is joined with it but not sent, and the import says so. The later one is still checked against all other marks.

Left: a capture that goes on with a connection is still refused alone while the window is open, since the cluster does not keep connections. The import can't tell whether the earlier one was finished; if not, that one's holds stay. A connection whose direction only an omitted capture shows is left out and counted, as in a capture alone.

**Cost.** One more pass over each new capture that has a later one, and a byte in a mark.

**On the real programs.** The tester's script is lost and could not be rerun, so the case was written anew. Of four captures, each given with the one before it, the last two were refused before the fix. After it, all 11 flows counted.

**Test.** `TestARotatedCaptureNeedsOnlyTheOneBeforeIt`, `TestACaptureIsNotEnoughIfAnEarlierOneSharesTheNextOnesWindow`. `TestRotatedCapturesThatShareAConnectionCountOnce` now has the last two captures taken, with the same total.

**Since 0.5.0** [imports have feeds](../import-feeds.md). A file that shares time with an earlier import of its feed and network is known again or refused, with no sample, sketch or mark. That replaces the fix above, and what it left.
