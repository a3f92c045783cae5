# clients-11: `Close` returned nil, and the source still held finality

**Found by** a tester, as clients-11.

**Showed.** A probe was killed, and its next run began with a flow from before the first had begun. Its `last` was ignored.

**Cause.** Runs were ordered by `watching_since` alone, so the dead run passed for the later one.

**Fix.** One run follows another if two of three signs agree: it was first heard later, began to watch later, or has got further.

**Rejected.** The order of hearing alone: a spool is heard after the run that sends it.

**Cost.** A run that lies wholly before a dead one's time still can't end the source, since a delayed `last` of an earlier run looks the same. The dead run is then awaited for `silence`.

**Test.** `TestARunThatReadsFromAnEarlierTimeEndsItsSource` in `internal/ingest/flowlog`.
