# excerpts-8: a flow of a final window proved an excerpt new

**Found by** a tester, as excerpts-8.

**Showed.** 60 flows were counted of 40, after an upgrade or a restore.

**Cause.** No mark covered that flow.

**Fix.** Only flows that could still count are looked at.

**Test.** `TestAFlowOfAFinalWindowDoesNotProveAFileNew`.
