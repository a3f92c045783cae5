# vouch-10: an agent of 0.4.0 could not leave a name twice

**Found by** a tester, as vouch-10.

**Showed.** An agent of 0.4.0 that leaves one source name for the second time is refused for ever, and settling waits (upgrade the agent first).

**Cause**, from reading. Its handover sends `last` with no clock, which the fix of [join-1](join-1.md) refuses.

**Rejected.** Taking a `last` that names its holder's `instance` would take its delayed copy too, which is join-1.

**Closed** with [claims](../claims.md#three-guesses-that-went-with-it).

**Test.** `TestARequestOfAnEpochThatIsOverChangesNothing` in `internal/leases/control`.
