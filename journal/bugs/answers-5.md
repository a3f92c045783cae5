# answers-5: `explain` sampled another edge's flows

**Found by** a tester, as answers-5.

**Showed.** After a rollback, an edge of 3 flows was broken down "over 63 of 63".

**Cause.** A hop was taken to lead to the edge in all windows from its first to its last, and the excess was hidden by raising `edge_flows`.

**Fix.** Only the windows in which it led there are sampled. A long range is read in pieces of 32 windows, if the hop has flows that went elsewhere. `edge_flows` is never raised in a final range.

**Cost.** Up to 65 more readings. A hop that also led elsewhere is sampled only over its last 5 hours, and the breakdown then gives both counts.

**Test.** `TestEveryViewAgreesOnWhoCallsFailsAndIsHit` in `test/e2e`, which holds every view of 30 generated fleets to an oracle, and fails without the fix.
