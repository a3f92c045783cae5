# bugles-12: a Service that selected nothing did not page

**Found by** a tester, as bugles-12.

**Showed.** All calls to `shop.svc` were rejected, and it had only a `closed_port` warning. So had a switch to new pods that were not ready.

**Cause.** A virtual IP's good calls are seen at its backends, so its own ports had never answered.

**Fix.** That is no evidence, so the ports of a virtual IP with no ready backend and no route count as open. So does the port of 20 failures in a window at an unready service that has never answered.
The page is the Service's own. After a repair that name gets no calls, so an outage of a service that no flow has ever reached ends after 5 minutes with neither calls nor an address, and not after an hour.

Keeping the former backend as the owner was rejected: the Service no longer leads there, and a standby has no record of it. The price is that a stale caller of a Service that has never had pods now pages for it.

**Test.** `TestCallsThatAVirtualIPRejectsMakeAnOutageThoughItsPortWasNeverSeenToAnswer` in `internal/outage/observe`.
