# wilds-8: no alert said that the map's pods were gone

**Found by** a tester, as wilds-8.

**Showed.** Service discovery dropped every node, and no rule had a series to fire on.

**Cause.** `LeasemapFailingBlind` looked only for zeros.

**Fix.** It also fires if the job has no target. It is now a page, after 2 minutes, since nothing else can page meanwhile.

**Cost.** A region that is out of reach for 2 minutes pages too.

**Test.** A case in `deploy/prometheus/failing_test.yaml`.
