# groups-4: while a drained node is stopped, a probe that dies near a restart holds finality for an hour

**Found by** a tester, as groups-4.

**Showed.** With `silence` at 30 s, finality still stood 130 s after the restarted node was back.

**Cause.** A source that stopped as a node went is awaited for as long as any node is away.

**Fix.** None. In 0c6403c a count named the nodes that were away, the log kept the uptime at which each went, and only one that went after the source last advanced held it. The script passed, but that lost data ([keepers-1](keepers-1.md)), so it was undone. What is left to try is to keep on the source which parting gave it its grace.

**Cost.** None.

**Test.** Its script in `test/known`.

**Fixed in 0.5.1**. A count names the nodes that are away and those that have just gone, and a source keeps the names of those that went while it was advancing. Only those prolong its wait. No times are compared, so keepers-1 can't return. The work that was set aside had fixed it by a redesign of all holds, which was not needed.

A reading found a second trigger, as lead 8 of the design review: any absent node prolonged the wait for an announced probe. One that was drained, and whose machine refuses connections, no longer does.

The cost is some names in a count, and in a waiting source. The tests are `TestOnlyTheNodesThatWentWhileAProbeAdvancedProlongItsWait` and `TestADrainedNodeDoesNotProlongTheWaitForAnAnnouncedProbe` in `internal/ingest/flowlog`.
