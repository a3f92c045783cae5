# groups-4: while a drained node was stopped, a probe that died near a restart held finality for an hour

**Found by** a tester, as groups-4.

**Showed.** With `silence` at 30 s, finality still stood 130 s after the restarted node was back.

**Cause.** A source that stopped as a node went was awaited for as long as any node was away.

**Fix.** A count names the nodes that are away, and the log keeps the uptime at which each went. Only one that went after the source last advanced holds it. The roster's own times were not used, since they run on while the log is down and a source's idle time does not.

**Failed attempt.** A count that said a node had parted, and named no new one, first renewed every node's time. A new leader says that again, so the script still failed.

**Cost.** New fields in a count and in the snapshot, within this release's format.

**Test.** `TestANodeThatWentEarlierDoesNotHoldAProbeThatStopsAtAnothersRestart` in `internal/ingest/flowlog`.
