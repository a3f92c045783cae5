# core-3: a short spell of unreadiness erased a node port's victims

**Found by** a tester, as core-3.

**Showed.** With a second spell from 52 to 58 s, `failing` was empty.

**Cause.** Readiness was looked up only at the two ends of the last failure's window.

**Fix.** Any spell that overlaps the window counts.

**Cost.** None.

**Test.** `TestTheVictimsAtANodePortAreThoseThatFailedOnIt` in `test/e2e`, which fails without the fix.
