# owners-1: one binary batch crashed every replica, at each restart too

**Found by** a tester, as owners-1.

**Showed.** A batch whose `earliest` was in a closed window, and whose first flow was in an open one, panicked in `Apply` with `index out of range [-1]`.

**Cause.** The format lets the first gap be above 0. `take` called the batch late by its header, and `split` then found no late flow.

**Fix.** A batch is late only if one of its flows is. 0.4.0 gave no verdict in the case that differs, so its entries apply by the same rule, and a log that holds one starts. Refusing such batches was rejected: an encoder that follows the format would stop working.

**Cost.** The times of a batch that straddles the closed time are decoded twice.

**Test.** `TestABatchIsLateByItsFlowsAndNotByItsEarliestTime` in `internal/ingest/flowlog`. It panics without the fix. `FuzzBatchesFromRequestToStep` and, in `internal/leases/lease`, `FuzzRequestsOverAnArchive` go from the request through `Apply`, with closed windows and an archive in place.
