# reruns-5: 0.4.0's unfinished import keeps its lease hold if the rerun has one more file (hang)

**Found by** a tester, as reruns-5.

**Showed.** **Promise:** the changelog's "even if it has more files of flows". **Got:** exit 0, and nothing settles. 2 of 2. **7dcf193 and 0.4.0** have it.

**Cause.** the former name is computed from all of the present files.

**Fix.** 0.4.0 made each file known to the cluster before it placed the lease hold. So the former name is also computed from just those files that the cluster knows.

An added file that the cluster knows already is sheets-6.

**Cost.** None.

**Test.** `TestAnEarlierReleasesImportIsFinishedWithMoreFiles`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.
