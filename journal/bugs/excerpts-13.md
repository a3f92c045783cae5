# excerpts-13: imports of a log and of the same log grown both pass if they start together

**Found by** a tester, as excerpts-13.

**Showed.** 601 flows were counted of 301.

**Cause.** Both check before either has placed its mark.

**Fix.** An import lists the marks again after placing its own, so at least one of the two sees the other's. That one withdraws its marks, waits up to a second, and checks afresh. A mark's name has its attempt, and a source `import-withdrawn-ATTEMPT` voids all of that attempt's marks. Each withdraws before it checks again, so the two can't both be refused. Withdrawn marks hold the windows until the import goes on or is refused.

Only checking again was not enough: a source can't be deleted, so both imports could have been refused for good.

An import relies on an earlier mark of its file only if the file's own sources exist, since until then that mark may yet be withdrawn.

**Cost.** One more request for each import, and a second check if another import has begun meanwhile. An import that is killed between its mark and its withdrawal leaves a hold, to be retired.

**Test.** `TestOfALogAndItsGrownCopyThatComeTogetherOneCounts`, `TestOtherLogsThatComeTogetherAllCount`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). The fix and the tests above describe the code before that.
