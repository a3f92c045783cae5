# sheets-6: 0.4.0's unfinished import keeps its lease hold if the rerun with one more file is itself interrupted (hang)

**Found by** a tester, as sheets-6.

**Showed.** An import by 0.4.0 was interrupted. After the upgrade, a rerun with one more file was interrupted too. The third run exited 0, and 0.4.0's lease hold stayed for ever. A gap in the fix of reruns-5.

**Cause.** The former name was computed from all the files that the cluster knows, and by then it knew the added one.

**Fix.** If the cluster has another unfinished lease source, the name is also computed with some of those files left out, fewest first. A match proves that this import has all of that one's events and files.

Not taken: reading the name from the flow holds, which does not show that the events are the same.

Left: the search is bounded. By its limit, it covers any choice among about 15 files, or one added file among about 1,000.

**Cost.** Up to about two million parts of names are hashed, while another import with lease events is unfinished. Not timed.

**On the real programs.** The tester's script is lost and could not be rerun, so the case was written anew. Before the fix, its windows were not final after 25 s. After it, they had all 1,000,000 flows.

**Test.** `TestAnEarlierReleasesImportIsFinishedWithFilesThatTheClusterKnows`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). An earlier release's hold is found by the instant that it holds, with no search.
