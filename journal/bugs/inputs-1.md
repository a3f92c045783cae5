# inputs-1: a refused import closed its file's windows

**Found by** a tester, as inputs-1.

**Showed.** A Hubble capture with a lost event was imported with a lease row from before history. It said "Nothing was imported", and the mended import was then late: 1 call of 60 counted.

**Cause.** The refusal came after the flow sources were held, so it ended them. The source that stands for the loss stated the file's last flow as it ended.

**Fix.** Events from before history are tried before any hold is placed, and once more under the lease hold, since history may have moved. No flow source is touched until both have passed.

**Failed attempt.** With the lease hold first, an interrupted import advised retiring flow sources that did not exist yet, which the script of clients-10 showed. The advice now names only those that were spoken for (`TestAdviceNamesOnlySourcesThatTheClusterHas`).

**Cost.** Events from before history that the cluster has are sent three times. If they are of several sources or over 10,000, some copies may be taken before another is refused.

**Test.** `TestAnImportThatIsRefusedTouchesNoSource` in `test/e2e`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.
