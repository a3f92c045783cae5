# relays-3: a retired sender that returned after its twin's releases were archived was never told

**Found by** a tester, as relays-3. The fix of [wakes-3](wakes-3.md) brought it.

**Showed.** Its tenants stayed unattributed for good.

**Cause.** The cluster looked for those releases as it returned, and only in memory.

**Fix.** As for [relays-1](relays-1.md): the fact is recorded as the leases end. See [what a retirement does](../retirement.md).

**Test.** `TestTheFirstOfTwoRetiredSendersBringsBackTheLeasesThatEndedWithTheSecond` in `internal/leases/control`.
