# rounds-1: one failed witness made a relay's good witnesses count beside their own flows

**Found by** a tester, as rounds-1.

**Showed.** A final outage had 100 of 831 calls, where the hops and `recompute` had 100 of 570.

**Cause.** A shard keeps a hop's witnesses as one row, which is unmatched if one of them failed and no flow did. The judge took that row's good witnesses for relays that no flow showed.

**Fix.** It leaves out such a row if the window has a counted relay between the same services. Keeping only the failed witnesses in the shard was not built, since that changes what history stores.

**Test.** `TestAFailedWitnessAddsNoCallsToAnOutage` in `test/e2e`.
