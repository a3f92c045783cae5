# groups-2: while a drained node's machine was off, a partition got no hold

**Found by** a tester, as groups-2.

**Showed.** A node was drained, and its machine went off. Over 5 minutes later another was cut off for 100 s, and a probe started on its side. 68 of its 102 batches were late.

**Cause.** A leader kept one spell for all nodes. The drained one's never ended, so its 5 minutes were spent.

**Fix.** Each node has its own spell.

**Cost.** Cuts that follow each other each hold for up to `outage-pause`.

**Test.** `TestAMachineThatStaysOffNeitherSpendsNorRenewsTheHold` in `internal/ingest/flowlog`.
