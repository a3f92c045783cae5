# borders-8: while any flows were parked, no stopped relay paged

**Found by** a tester, as borders-8.

**Showed.** West was cut off. A gateway in east stopped relaying to a service in east, and nothing paged.

**Cause.** Only a final window shows that no relay is still to come, and parked flows keep every window from being final.

**Fix.** A window that only parked flows keep open is judged as final for the relays, and again when it is. Services whose relays all got through are still screened.

**Cost.** A middlebox that gets through to any address in the silent source's scope may be calling the backend's new workloads, so its stops still wait for that source. So do those of callers in that scope.

**Test.** `TestAStoppedRelayPagesWhileOtherFlowsAreParked` in `internal/outage/observe`.
