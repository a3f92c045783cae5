# klaxons-18: after a restart of Prometheus, nothing paged for 5 minutes

**Found by** a tester, as klaxons-18.

**Showed.** The recording rule failed with duplicate series, for all services at once.

**Cause.** A restart writes no staleness markers, so a service had the info of two outages.

**Fix.** The rule takes the newest.

**Test.** A case in `deploy/prometheus/failing_test.yaml`.
