# storage-8: a stopping node answered without routes, and called that final

**Found by** a tester, as storage-8.

**Showed.** During a SIGTERM, an answer had 7,890 of 8,520 flows, with every window final and no warning. The rest were left at the gateway.

**Cause.** A stopping node drops its control state while reads are under way. A shard asked for the lease table once for each window, and took nil for "no routes". Sealing did the same.

**Fix.** A read or a job takes the view and the table once, and fails or waits if either is missing. Another replica then answers. Two unchecked uses in the hinter, which could have panicked, check too. The other readers of a missing view were read: they refuse, or keep more than they need.

**Cost.** None.

**Test.** `TestAReadHasAllItsRoutesOrFails`, `TestAReadFailsWithoutAView` and `TestNoFileIsSealedWithoutItsRoutes` in `internal/count/shard`. All three fail without the fix.
