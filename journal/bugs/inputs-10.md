# inputs-10: a flow from the future pinned a probe's progress

**Found by** a tester, as inputs-10.

**Showed.** With a blind spell or a loss in the stray's batch, or a flow 31 s ahead batched with one 50 minutes ahead, finality stood still.

**Cause.** A refused batch holds progress at its earliest time, which a loss lowers to its own start.

**Fix.** Only the timely batch of a cut reports a loss or blindness. If there is none, the next tick sends a heartbeat. Flows from the future are batched in spans of 30 s.

**Cost.** Up to 64 batches for one cut's future flows. Any further spans share the last.

**Test.** `TestStraysReportNeitherLossNorBlindness` and `TestAFlowThatIsSoonDueWaitsForNoneThatIsNot` in `client`.
