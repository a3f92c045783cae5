# hulls-1: uploads that paused took each other's room without end

**Found by** a tester of the last fix of [core-7](core-7.md), as hulls-1. That fix caused it.

**Showed.** Of 100 gzipped batches that each paused once for 1.2 s, none got in for 50 s, and finality stood still.

**Cause.** A first pause looks like a stall, so each retry took the room of a body that would have finished.

**Fix.** The oldest waiting body keeps its room, and so do the next that fit in half of it. So some always finish or time out. Of the others, the youngest that has stalled goes first.

**Cost.** Stalled uploads can hold half of the room for their 5 s. On a small node that can keep out the largest bodies.

**Test.** `TestUploadsThatPauseAllGetInHoweverOftenTheyRetry` in `internal/serve/httpapi`.
