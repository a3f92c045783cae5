# tails-1: while one Cilium node was down, unanswered SYNs counted as good calls

**Found by** a tester, as tails-1.

**Showed.** A dead machine's service did not page, and an unrelated machine's death resolved a hung service's page.

**Cause.** A lone SYN failed only if no node at all had a gap.

**Fix.** A pod's lone SYN also fails if every node that saw it has none, since the answer would have come back through those.

**Cost.** In a gap, a lone SYN that the gap's own node saw, or that is not from a pod or is to a node's address, is a witness, since [tails-17](tails-17.md).

**Test.** `TestALoneSYNFailsWhileEventsAreMissingOnlyIfItsNodeLacksNone` in `internal/tools/records`.
