# gongs-8: while one probe was silent, a second one's outage was given up

**Found by** a tester, as gongs-8.

**Showed.** An unrelated probe was silent. 23 minutes later the probe that showed db's outage died, and after an hour the outage ended as `not_seen_to_recover`.

**Cause.** All silences were one notice, from the earliest. The judge looks for a source that went missing with an outage's last call.

**Fix.** From cluster version 9 on, a silence has the window that its source had reached, and only those of one window share a notice. A notice for each source was not built: a lost zone's would be blurred into one at once.

**Cost.** A source that goes on trailing the closed windows adds a notice with each closing, so the oldest `sources_silent` are blurred sooner. A judge whose backlog has over 1,024 notices may lack a start.

**Test.** `TestEachSilenceKeepsItsStart` in `internal/ingest/flowlog`, and `TestEachSilentProbeIsMissingFromItsOwnStart` in `internal/outage/observe`.
