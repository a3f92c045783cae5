# inputs-30: a log of the Go client's lease requests was refused

**Found by** a tester, as inputs-30.

**Showed.** A heartbeat with `cluster_id` was "neither a flow nor a lease event".

**Cause.** The reader did not know `cluster_id`, `listed`, `relist` and `ask_vacant`.

**Fix.** They are known as statements of a request.

**Cost.** None.

**Test.** `TestRequestBodiesAreReadWithAllTheirStatements` in `internal/tools/records`.
