# excerpts-14: a log of one instant that 0.4.0 imported counted again once grown

**Found by** a tester, as excerpts-14.

**Showed.** 150 flows were counted of 100.

**Cause.** The instant of the old file's last flow was taken for a cut.

**Fix.** It is shared time if that file has only one window.

**Test.** `TestAFileOfOneInstantFromAnEarlierReleaseMayNotGrow`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.
