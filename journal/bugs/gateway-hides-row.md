# gateway-hides-row: one refusal at a gateway hid a caller's failures for other services

**Found by** `TestPromisesHoldThroughFaults`, in the fifth of five runs. It broke `failing-agrees` once.

**Showed.** A caller had 8 failures in 98 calls to a service, 7 of them through a gateway, and no row at all. That is a false all-clear.

**Cause.** One of its calls to another service, which had an outage, had failed at the same gateway. That made it a victim with `rejected_at`. Such a pair was taken to account for all of the caller's failures on any way through that gateway.

**Fix.** It accounts only for those that end there. A way through the gateway is accounted for by an outage of the gateway itself, or of a service on that way.

**Test.** `TestACallerThatAGatewayRefusesForOneServiceHasARowForItsFailuresAtAnother` fails without it. No test was changed.

**Left.** Rejections at one virtual IP for two targets still share a pair, by reading. So do relays, as the known issue port-strays says.
