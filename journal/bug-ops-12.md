# ops-12: retiring the only lease source freed nothing

**Found by** a tester, as ops-12.

**Showed.** Status and the runbook advised it for full disks, and nothing settled.

**Cause.** With all sources retired, settling waits for another.

**Fix.** It waits only while every disk has room. Otherwise it goes to the end of the newest stored flow's window, and no further, so that a new source can still name the flows that were refused.

**Cost.** A source that replaces the retired one is too late for those windows, and they get the notice.

**Test.** `TestRetiringTheOnlyLeaseSourceSettlesOnceDisksAreFull` in `internal/node`.
