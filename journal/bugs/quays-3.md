# quays-3: a node whose reads hung kept its leads, if another's had just hung

**Found by** a tester, as quays-3. It is what the fix of [vaults-4](vaults-4.md) left.

**Showed.** Beside two sound nodes it led for about 75 s more. Corrections were up to 105 s behind, and status was healthy.

**Cause.** A node blames a peer only for a wait far beyond its own peak of the last 80 s, and its own hang had entered that peak.

**Fix.** A hang excuses others only while it lasts. In both of the tester's scenes the leads then went within 10 s.

**Cost.** Nodes whose reads hang in turn can move leads more often.

**Test.** `TestHungReadsAreASymptomAsSoonAsThisNodesOwnAreAnswered` in `internal/cluster/health`.
