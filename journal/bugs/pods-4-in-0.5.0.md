# pods-4: a probe whose pod came and went in a map outage was never announced

**Found by** a tester, as pods-4.

**Showed.** A node and its probe came and went while the map was down, or the source stopped. The windows were final with no notice, and `callers` said "No callers".

**Cause.** Each round replaced the probes to announce, and a snapshot had only those of the pods that were still listed.

**Fix.** A probe is saved in the directory from the first snapshot that has it until the map has taken it. A watch keeps the versions that no snapshot has had, if they have a probe that the next one lacks.

**Cost.** The map waits for such a probe as for any silent one, before it gives the notice.

**Test.** `TestProbeThatHasGoneBeforeTheMapHeardOfItIsAnnounced` in `agent/internal/kube`.
