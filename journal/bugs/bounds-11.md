# bounds-11: leases can't be imported while nodes are short of memory

**Found by** a tester, as bounds-11.

**Showed.** The import gave up at "ask what was imported before".

**Cause.** `/v1/imports` passed the gate of scans, which refuses while memory is short. So did the list of lease sources, which an import of terms asks for.

**Fix.** Both pass the gate of light questions.

Left: an import of leases alone still needs every flow log's leader.

**Cost.** These lists are built while memory is short.

**Test.** `TestAnImportsQuestionsAreAnsweredWhileMemoryIsShort`.

**Leases alone.** Such an import still needed every flow log's leader, to list flow sources that it had no use for. It now asks for `kind=leases`. The fix is from [the work that was set aside](../set-aside.md), costs nothing, and `TestAnImportOfLeasesAloneAsksNoFlowLog` shows it.
