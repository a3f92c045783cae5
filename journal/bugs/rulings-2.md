# rulings-2: behind two gateways, ports were not judged apart

**Found by** a tester, as rulings-2.

**Showed.** A false hit, or a false all-clear (A15, B1). Only orders' port rejected. search's caller was hit, or the calls to search hid orders' outage.

**Cause.** `target.takes` looked only at the first service past the first gateway.

**Fix.** An edge must follow the whole chain of routes, as far as it goes.

**Cost.** None.

**Test.** `TestPortsAreJudgedApartBehindTwoGateways` in `internal/query`.
