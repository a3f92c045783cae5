# klaxons-20: a dead service with 9,000 callers made every answer stale

**Found by** a tester, as klaxons-20. It has the cause, the fix and the tests of [brinks-1](brinks-1.md), and its script passes.
