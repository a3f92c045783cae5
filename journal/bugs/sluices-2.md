# sluices-2: one window past the judge's bound gave an outage a second root

**Found by** a tester, as sluices-2.

**Showed.** 220 of 1,100 callers failed, and in one window a mesh had them summed. `(others)` then had an outage of its own. Had they stayed summed, the first would not have been seen to recover.

**Cause.** The sum is a new path, whose trouble began long after the outage.

**Fix.** Trouble in a sum joins an outage that was failing until about then (`goesOnInSum`).

**Cost.** Another fault that begins as the callers come to be summed is taken for the same.

**Test.** `TestAnOutageGoesOnAsOneWhileItsCallersAreSummed` in `internal/outage`.
