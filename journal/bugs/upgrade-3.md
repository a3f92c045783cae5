# upgrade-3: `/readyz` stayed 200 on a removed node

**Found by** a tester, as upgrade-3.

**Showed.** After `nodes remove`, the node refused every write and answered with no rows, while `/readyz` was 200 and `leasemap_ready` 1.

**Cause.** Having caught up was remembered for the life of the process.

**Fix.** It is forgotten whenever the node is not a running member. So a node that gives up its store is also unready until its new copies are current.

**Cost.** None.

**Test.** `TestANodeThatIsNoLongerAMemberIsNotReady` in `internal/serve/httpapi`.
