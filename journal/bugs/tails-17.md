# tails-17: with Cilium's trace events off, every call that a policy allowed was failed

**Found by** a tester, as tails-17.

**Showed.** All 975 answered calls were failed, and their service paged.

**Cause.** The setting gave a notice, but the reducer still took a lone SYN for unanswered.

**Fix.** A node that may have started with trace events off is unsound, as one with a gap is. A lone SYN that an unsound node saw is now a witness, and no longer a good call. Settings are read again as soon as a node has started.

**Cost.** A dead service does not page from such nodes, unless its SYNs are repeated.

**Test.** `TestALoneSYNIsNeitherFailedNorGoodWhereTraceEventsAreOff` in `agent/internal/hubble`.
