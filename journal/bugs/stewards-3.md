# stewards-3: after the upgrade from 0.5.1, a port that had answered counted as closed

**Found by** a tester, as stewards-3.

**Showed.** A job's run failed wholly, which was 60% of the calls, and that was a warning.

**Cause.** Older history has no ports.

**Fix.** A port is presumed to be open if a caller that used to get through now fails only there. That came with 409b11b0.

**Test.** `TestAPortThatOnlyAJobCallsPagesThoughOlderHistoryLacksIt` in `internal/outage`.
