# quills-7: the new rules for Traefik hid a dead or hung backend's errors

**Found by** a tester, as quills-7, before the change was released.

**Showed.** A circuit breaker with `responseCode: 502` gave them to the gateway, and uploads that a hung backend stalled were no errors.

**Cause.** A breaker was known by the status 503, and any upload that had not ended was its client's doing.

**Fix.** A breaker is known by its body, which is its status's name. Uploads are as [for HAProxy](quills-4.md), and so is what stays.

**Test.** `TestTraefikBlamesOnlyARoutersOwnService`.
