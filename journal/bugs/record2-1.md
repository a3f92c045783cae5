# record2-1: in a split of two nodes against three, refused time counts as a probe's silence

**Found by** a tester, as record2-1.

**Showed.** At the mend, 340 of 419 batches were late.

**Cause.** A flow log and most shards kept their leaders on the minority's side, so the log took itself for up, while its probes were refused on the other. The roster there is frozen, and showed no absent node.

**Fix.** A leader whose newest tick of control is over 5 s old marks its counts as down.

**Cost.** A stall of control of over 5 s also pauses the flow logs' closing for as long.

**Test.** `TestANewLeaderGoesByWhenANodeWent`.
