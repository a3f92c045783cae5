# wires-13: a relabelled pod's earlier calls went to its new service

**Found by** a tester, as wires-13.

**Showed.** A pod made calls as `app=blue`, and was relabelled `green` before its address was reported, or while the source was stopped. The calls went to `green`.

**Cause.** A new tenancy was dated from the pod's start, with the owner of the latest snapshot.

**Fix.** The source notes when it saw a pod's service label or role change. A tenancy that it learns of later claims nothing before that, so the time goes to nobody.

**What stays.** A change that the source has not seen both sides of is still backdated: one before its first list, or within a gap that its watch can't replay.

**Cost.** After a stop, such a pod's time goes to nobody until the source has caught up, even after the relabelling. The time is kept in whole seconds: with it and the fields of [wires-8](wires-8.md) and [wires-12](wires-12.md) at full width, pods and tenancies each took 32 bytes more, and `TestLargestClusterIsListedOnTimeInTheMemoryThatItRequests` failed at 391 MiB on a busy machine. Both are now their old size. It failed once more so, at 401 MiB, among its package's other tests at a load of 100. By itself it took 328 MiB, beside 336 before these changes.

**Test.** `TestTimeBeforeARelabellingIsNotTheNewServices` in `agent/internal/kube`.

**Later.** [Claims](../agent-claims.md) replaced this fix, and closed what it had left.
