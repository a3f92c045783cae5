# vouch-12: after a restore at the same addresses, an agent shunned its only seed for a minute

**Found by** a tester, as vouch-12.

**Showed.** After a restore or replacement at the same addresses, an agent with one seed can shun it for a minute, and so be late.

**Cause**, from reading. A 421 neither ranks a node last nor refreshes the routing, so the client alternates between two unconfirmed nodes while its seed is shunned.

**Fix.** When no node is in good standing, the client takes the one that has gone longest without failing. An answer from another cluster now counts as a failure there. All 24 agents were back within 2 s, where 8 had taken 54 s.

**Cost.** None.

**Test.** `TestASeedThatWasDownIsTriedBeforeNodesThatAreAnotherClusters` in `client`.
