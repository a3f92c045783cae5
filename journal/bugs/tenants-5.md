# tenants-5: `clock_skew` went on the window in which claims arrived

**Found by** a tester, as tenants-5, and a reading of the code, as its fourth lead.

**Showed.** A source whose clock was 25 s fast reported an earlier handover. That window had the wrong owner and no notice.

**Cause.** A request with no events was taken for a heartbeat.

**Fix.** The notice covers the request's claims, from their first news to their newest time.

**Cost.** None.

**Test.** `TestAWrongClockMarksTheWindowsOfItsClaims` in `internal/leases/control`.
