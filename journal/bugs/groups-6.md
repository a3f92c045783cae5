# groups-6: draining a machine that died long ago stopped finality again

**Found by** a tester, as groups-6.

**Showed.** Finality stood for another `outage-pause`.

**Cause.** A node that has been given up does not count as cut off, but one that is being drained does, and the change was taken for a new cut.

**Fix.** If its machine could not be reached while it was given up, the cut dates from when it fell silent.

**Cost.** None.

**Test.** `TestAMachineThatStaysOffNeitherSpendsNorRenewsTheHold` in `internal/ingest/flowlog`.
