# groups-4: while a drained node is stopped, a probe that dies near a restart holds finality for an hour

**Found by** a tester, as groups-4.

**Showed.** With `silence` at 30 s, finality still stood 130 s after the restarted node was back.

**Cause.** A source that stopped as a node went is awaited for as long as any node is away.

**Fix.** None. In 0c6403c a count named the nodes that were away, the log kept the uptime at which each went, and only one that went after the source last advanced held it. The script passed, but that lost data ([keepers-1](bug-keepers-1.md)), so it was undone. What is left to try is to keep on the source which parting gave it its grace.

**Cost.** None.

**Test.** Its script in `test/known`, which is expected to fail.
