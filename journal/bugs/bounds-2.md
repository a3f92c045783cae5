# bounds-2: captures that 0.4.0 left unfinished count twice and hold finality

**Found by** a tester, as bounds-2.

**Showed.** After an upgrade, the same command counted the saved flows again, and the old sources stayed open.

**Cause.** Joining changed the IDs, and 0.4.0 left no marks.

**Fix.** See bounds-1 for captures that share nothing. If they share connections and the cluster knows every one by its own ID, they are sent one by one again. If it knows only some, the import is refused.

Left: an import that is finished so counts shared connections as 0.4.0 did. If two of its captures have the very same flows in part, it may be refused, and its sources must then be retired.

**Cost.** None beyond bounds-1.

**Test.** `TestCapturesThatWereBegunOneByOneAreFinishedSo`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.
