# known-answers-4: an outage was over because its caller made no call

**Found by** a reading, and shown by a tester as known-answers-4.

**Showed.** A caller whose last 13 calls had failed, the latest 40 s ago, was under "Failed earlier".

**Cause.** Any row that was not failing in the last 30 s had failed earlier.

**Fix.** That takes later flows which are too good for the spell. Otherwise the row is `inconclusive` and `unrecovered`. The rule is from the work that was set aside.

**Cost.** A caller that gives up during an outage stays inconclusive until it calls again.

**Test.** `TestAnOutageIsOverOnlyOnceLaterFlowsShowIt` in `internal/query`, which fails without the fix.
