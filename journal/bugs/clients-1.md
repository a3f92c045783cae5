# clients-1: a restarted probe's live batch closed the windows of its own spool

**Found by** a tester, as clients-1.

**Showed.** A probe that never calls `Advance` was cut off for 200 s, and restarted meanwhile. 490 to 810 of its 2,040 flows were late.

**Cause.** The new run's first batch is live, so it went first. It has no gap before it, and the cluster inferred progress from it.

**Fix.** While a probe has no progress to state, the client sends its runs one after the other. [owners-4](owners-4.md) covers a gap that the cluster knows of, and the manual tells other senders what the cluster can't know.

**Rejected.** Holding inferred progress in the cluster after every run that did not end. Each crash of a probe would cost 5 minutes of finality.

**Cost.** After such a restart, that probe's new flows wait until its spool has drained. A probe that calls `Advance`, as the agent does, is not held.

**Test.** `TestWithNoProgressStatedANewRunWaitsForTheSpoolOfEarlierOnes` in `client`.
