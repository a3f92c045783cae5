# bells-1: a healthy fleet's pools made wide answers 20 to 40 times slower

**Found by** a tester of [the warning for undecided stops](cords-5.md), which caused it.

**Showed.** With 350,000 leases and 1,000 pooled relays, the whole graph took 0.7 s, from 0.03.

**Cause.** Each pool asked whether its service had an address, by a pass over all leases in memory.

**Fix.** One pass serves a whole answer.

**Cost.** With 3,000 pools, one run of the tester's script gave 0.06 to 0.15 s for wide answers, against 0.03 to 0.11 s before the warning.

**Test.** `TestOnePassOverTheLeasesServesAllOfASearchsServices` in `internal/query`, which fails if each service gets a pass of its own.
