# bells-2: a crash behind a front and a proxy with several routes paged nobody

**Found by** a tester, as bells-2.

**Showed.** A gateway's route named the proxy's front. No view had a verdict or a warning.

**Cause.** The edge ends at the front, and was followed on only through gateways, or a front whose ports differ.

**Fix.** It is also followed through a proxy with several routes.

**Cost.** One more reading for an answer with such an edge.

**Test.** `TestGeneratedOutagesOfOnePortAreBehindTheSameMiddleboxInEveryView` in `test/e2e`, which has that way now, and fails without the fix.
