# census-2: a witness that was being corrected was in an answer twice or not at all

**Found by** a tester, as census-2.

**Showed.** While late leases moved 60 witnesses, 344 of 4,045 fresh answers had both of a call's owners, or neither.

**Cause.** Its two hops are in different shards, and only moves of flows and requests were rewound to an answer's cut.

**Fix.** Those of witnesses and undirected flows are too. Only the hops that have moved are matched again, and the others keep their stored result.

**Cost.** A reading that leaves out a move takes no cached sum of the unmatched rows of those windows.

**Test.** `TestAMoveOfWitnessesIsLeftOutAsThatOfFlowsIs` in `internal/count/shard`.
