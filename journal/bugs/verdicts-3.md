# verdicts-3: a ghost was a confirmed, failing caller of a service that it never called

**Found by** a tester, as verdicts-3. It came with 666e5d54, which fixed [fronts-2](fronts-2.md) and others.

**Showed.** Wrong answer, until a late lease came. The address of one port's caller passed to a service whose calls to another port were rejected.

**Cause.** `vouch` ran before the ports were known, and took any backend of any port, or any edge through a gateway.

**Fix.** It runs with the ports, and wants the caller to be known at a target of every port on which the calls may have failed.

**Cost.** In open windows, a real caller is unconfirmed if its port can't be found and it does not use them all. The answer then has `samples_missing`.

**Test.** `TestOnlyTheTargetOfItsPortVouchesForARejectedCaller` in `internal/query`.
