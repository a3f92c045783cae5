# excerpts-10: sound logs of many machines were refused

**Found by** a tester, as excerpts-10.

**Showed.** 25 of 100 were refused, one command each.

**Cause.** A file needs a flow that every overlapping sketch lacks, and bins prove that ever more rarely.

**Fix.** A sketch also keeps the range of its callers. Logs whose callers are mixed among each other's can still need `--distinct`.

**Cost.** Eight bytes more in a mark.

**Test.** `TestTheLogsOfManyMachinesAllCount`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.
