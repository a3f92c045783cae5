# stewards-4: after the upgrade from 0.5.1, failures that should only warn paged

**Found by** a tester, as stewards-4.

**Showed.** A scraper of a port that had never answered paged from the upgrade on. So did `(unattributed)`, for a pod that had been gone 15 minutes before.

**Cause.** That history has no ports, so all its failures were at a port that answers. The outage's path then had its port presumed to be open.

**Fix.** In windows that may have such flows, a caller that has never got through fails at a closed port, unless it is first seen while known callers fail. If its port does answer, the first windows with ports show that, and it pages. Ending the outage once the ports are known was not built, since only good calls end one.

**Cost.** In the history from before that upgrade, a new caller that was always refused at an open port has a warning about a closed one. Failures at a released address stay those of `(unattributed)`.

**Test.** `TestACallerThatNeverGotThroughInHistoryWithNoPortsPagesOnlyAtAPortThatAnswers` in `internal/outage`.
