# bugles-16: a takeover withdrew a dead service's page

**Found by** a tester, as bugles-16.

**Showed.** The pods went while the first copy was dead. After the takeover the rejected calls were `shop.svc`'s, with only a warning.

**Cause.** The standby has no record of the last backend, and then as in [bugles-12](bugles-12.md).

**Fix.** That one's. `shop.svc` now pages. The standby still does not know the backend, which is deeds-10.

**Test.** `TestCallsThatAVirtualIPRejectsMakeAnOutageThoughItsPortWasNeverSeenToAnswer` in `internal/outage/observe`.
