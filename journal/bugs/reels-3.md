# reels-3: a capture with a lone reset, which 0.5.0 had imported, is not known again

**Found by** a tester of the fix of [nets-2](nets-2.md), which caused it.

**Showed.** It was refused, and an import that was killed under 0.5.0 could not be finished.

**Cause.** The capture's flows, and so its digest, changed.

**Fix.** None in code. The changelog has a step for captures.

**Cost.** That step.

**Test.** None.
