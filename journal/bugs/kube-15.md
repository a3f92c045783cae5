# kube-15: a retired source that came back reported no outage

**Found by** a tester, as kube-15.

**Showed.** A service had no ready pod. After its source was retired and started again, answers no longer said so.

**Cause.** Retiring takes back a source's word on readiness, and the agent sent only its leases again.

**Fix.** It sends its statuses and routes again too, dated just after the retirement, since a repeat revives nothing.

**Cost.** `unready_since` is then the time of the retirement.

**Test.** `TestRetiredSourceSaysItsRoutesAndReadinessAgain` in `agent/internal/ledger`.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.
