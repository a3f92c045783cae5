# agents-3: a source did not look while the map was away

**Found by** a tester, as agents-3.

**Showed.** A line that changed and changed back in an outage was never seen.

**Cause.** A snapshot was taken only after the last one was acknowledged.

**Fix.** Snapshots go on while a request waits or fails, and their events are saved. The book keeps the progress that it last stated, so that an outage does not hide an earlier copy of the directory.

**Cost.** Up to 200,000 events in memory and on disk. Past that, and before a new or changed source's first answer, it does not look. A static file that changes and changes back while the source is stopped still goes unseen.

**Test.** `TestSourceKeepsWatchWhileTheMapIsAway` in `agent/internal/ledger`, which the code without the fix does not pass.

**Since 0.5.0** [the agents send claims](../agent-claims.md). If a static file is written during a stop, that time goes to nobody.
