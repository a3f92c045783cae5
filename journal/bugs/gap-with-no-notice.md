# Time that a lease source had not watched had no notice

**Found by** a reading.

**Showed.** After a stop that outlasted the API server's history, a pod that had come and gone left its calls to a range or to nobody. A static file that was written in a stop took that time from all its lines. Both gave a final "No callers".

**Cause.** The source doubted the addresses that it knew, and said nothing of those that it could not know.

**No fix names those.** A gap in which a pod ran at an unseen address, and one in which a machine of the range did, give the same lists. So the answer says that it does not know.

**Fix.** The source sends such a gap as `unwatched`, and its windows get `leases_unwatched`. After a lost directory it also asks for `relist`. This came from the work that was set aside, which marked only gaps in the pods. Nodes, Services and slices now count too.

**Cost.** An upgrade from 0.5.0 has no cursor for those three kinds, so its stop gets the notice.

**Test.** `TestTimeWhosePodsWentUnseenIsMarked` in `agent/internal/kube`, `TestSourceThatHasLostItsDirectorySaysSo` in `agent/internal/ledger`, and `TestFileThatWasWrittenDuringAStopVouchesForNoneOfIt` in `agent/internal/static`.

**A needless notice.** A random play then got it with no history lost. A kind with no changes gets few bookmarks, so after a break its watch was given up for a list, which counted as a gap. Now the watch is first asked twice, also after a list has failed, and a list that finds nothing new leaves it to go on. The test is `TestQuietResourceWithNoBookmarksIsNotUnwatchedAfterACut`.
That play had the notice in two of two runs before this, and in neither of two after.
