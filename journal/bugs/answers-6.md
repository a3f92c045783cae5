# answers-6: a pattern called a gateway's busy caller quiet

**Found by** a tester, as answers-6.

**Showed.** After a route had moved, `edge-*` listed a caller as quiet that `edge-gw` listed as confirmed.

**Cause.** A group's sightings were judged by the edge's last callee.

**Fix.** A sighting stays only if some member on its path has no edge from that caller.

**Cost.** None.

**Test.** `TestEveryViewAgreesOnWhoCallsFailsAndIsHit` in `test/e2e`, which holds every view of 30 generated fleets to an oracle, and fails without the fix. The shard's model test has the rule too.
