# overdue-stopped: a partial outage whose caller had stopped never paged while its lease source was silent

**Found by** a tester, as a lead.

**Showed.** 40% of the calls failed, and then the caller stopped. Nothing paged in 17 minutes, though the manual says 3 at most.

**Cause.** The wait ended only with a failure after those 3 minutes, so that a redeploy which had ended would not page.

**Fix.** It ends by the time alone. Without the leases, a caller that has given up and one that calls new addresses give the service the same calls.

**Cost.** Such a redeploy pages again, if 5% of its calls failed and its leases are 3 minutes late (overdue-redeploy).

**Test.** `TestAPartialOutageWhoseCallsHaveStoppedWaitsForItsLeasesNoLonger` in `internal/outage`. It has the calls of the test that asserted no page, and replaces that.
