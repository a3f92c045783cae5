# verdicts-1: another backend's callers were put in a blast radius

**Found by** a tester, as verdicts-1. It came with 666e5d54, which fixed [fronts-2](fronts-2.md) and others.

**Showed.** Wrong answer. Relays were rejected at a front over two backends, or at both ports of a gateway's front. A caller of one was a confirmed, hit dependent of the other.

**Cause.** A relay's row carried the edges to all its targets, and `rejectedCalls` charged them all to the one backend asked about.

**Fix.** `bearing` drops the edges that go to another backend, and each edge that is left is charged to its own.

**Cost.** None.

**Test.** `TestARejectedRelayGivesNoBackendAnothersCallers` in `internal/query`.
