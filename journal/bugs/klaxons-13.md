# klaxons-13: with many outages each scrape outlasted its timeout

**Found by** a tester, as klaxons-13. It has the cause, the fix and the tests of [brinks-2](brinks-2.md), and its script passes.
