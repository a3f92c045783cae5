# bugles-16: a takeover withdrew a dead service's page

**Found by** a tester, as bugles-16.

**Showed.** The pods went while the first copy was dead. After the takeover the rejected calls were `shop.svc`'s, with only a warning.

**Cause.** The standby has no record of the last backend, and then as in [bugles-12](bugles-12.md).

**Fix.** [The standby watches](../standby-source.md#the-standby-watches), so shop keeps its page. If it started too late for that, `shop.svc` pages.

**Test.** `TestCallsThatAVirtualIPRejectsMakeAnOutageThoughItsPortWasNeverSeenToAnswer` in `internal/outage/observe`.
