# tied-ports: a row's good flows depended on the order of its ports

**Found by** `TestEveryViewOfGeneratedChainsHasTheRecomputedVerdicts`, with `-chain-seed 5`.

**Showed.** Two of a front's ports rejected a caller together, and one had a second backend. The shared target's row had 430 good flows, and the recomputation 455.

**Cause.** Such a row takes the good flows of the port that failed last, and no rule broke a tie.

**Fix.** In both, the port with the fewest good flows wins. It has the fewest of other backends.

**Cost.** None.

**Test.** `TestATargetOfTwoPortsThatFailTogetherHasTheSameCountsInEitherOrder` in `internal/query`, which fails without the fix. Seeds 1 to 6 of the first test pass.
