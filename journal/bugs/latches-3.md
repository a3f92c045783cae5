# latches-3: with `--last`, the lines of a draining proxy were lost

**Found by** a tester, as latches-3.

**Showed.** 50 of 70 requests counted, with no notice.

**Cause.** The reader left at its first look that found nothing.

**Fix.** It ends the source at once as before, and then reads on until the logs have been quiet for `--delay`. Ending it only then was rejected: a kill at the end of a pod's grace period would hold finality.

**Cost.** Such a stop takes `--delay` longer. A line that comes after a longer silence is still missed, so the manual keeps `--last` for a reader that stops after its proxy.

**Test.** `TestLinesThatAProxyWritesAfterTheLastStopCountOrAreReported` in `agent/internal/logs`. The script too.
