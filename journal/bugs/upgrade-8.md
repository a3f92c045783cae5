# upgrade-8: an import that 0.1.0 or 0.2.0 left unfinished keeps its hold when it is run again

**Found by** a tester, as upgrade-8.

**Showed.** The second run succeeded, and nothing settled.

**Cause.** The lease source is named after the files' IDs. A file without flows had the hash of nothing as its ID, and since 0.3.0 has an empty one.

**Fix.** The import goes on under the former name if the cluster has an unfinished source of that name.

**Cost.** None.

**Test.** `TestAnImportThatAnEarlyReleaseLeftIsFinished`, with the name that 0.2.0's program gave.

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.
