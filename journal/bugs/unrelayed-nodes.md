# A dead service behind a gateway raised no alert if its callers were nodes

**Found by** a tester, as wires-4 of a second series with that name.

**Showed.** A node went on calling a dead service through a gateway for 20 minutes. The answer said that it was hit, and no alert fired.

**Cause.** `LeasemapCallsNotRelayed` leaves nodes out, and their own alert read only the failing ratio.

**Fix.** `LeasemapNodeCallsFailing` also takes their calls that are not relayed.

**Cost.** None.

**Test.** "a node's calls that are not relayed are told after a long spell" in `deploy/prometheus/rules_test.yaml`, which fails without the fix.
