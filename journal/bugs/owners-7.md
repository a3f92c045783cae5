# owners-7: a lease request within the limits got 429 for ever

**Found by** a tester, as owners-7.

**Showed.** A source sent 31 MiB of acquires that another had sent, and that were archived. Every try got 429.

**Cause.** Each event carried all its archived copies, with their workloads and labels. The entry passed the log's limit, and that was called overload.

**Fix.** An entry leaves out the copies' workload, copies that differ only in labels, and the copies of an event that the request repeats. One that is still too large gets 413, so that its sender splits it.

**Cost.** A request of under 32 MiB can get 413, if several sources have sent its events with long labels.

**Tests.** `TestArchivedCopiesAddLittleToAnEntry` in `internal/leases/lease`, where the copies took 21,800 bytes without the fix, and `TestAnEntryThatNoLogTakesIsNotCalledOverload` in `internal/node`.
