# rota-1: a wrong port that was rolled back went on paging

**Found by** a tester, as rota-1.

**Showed.** The page stayed for 11 minutes or more after every request was served again.

**Cause.** Good calls counted only at the port that had failed, which had never answered.

**Fix.** A port that is only presumed to be open hides no good calls. That came with 409b11b0.

**Test.** `TestAnOutageAtAPortThatNeverAnsweredEndsOnceItsCallersAreBack` in `internal/outage`.
