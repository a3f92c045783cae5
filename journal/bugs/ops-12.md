# ops-12: retiring the only lease source freed nothing

**Found by** a tester, as ops-12.

**Showed.** Status and the runbook advised it for full disks, and nothing settled.

**Cause.** With all sources retired, settling waits for another.

**Fix.** It waits only while every disk has room. Otherwise it goes to the end of the newest stored flow's window, and no further, so that a new source can still name the flows that were refused.

**Cost.** A source that replaces the retired one is too late for those windows, and they get the notice.

**Test.** `TestRetiringTheOnlyLeaseSourceSettlesOnceDisksAreFull` in `internal/node`. The tester's script wants settling to pass the end of the stored flows' window, where it rightly stops. Someone else checked that it is wrong, and that its replacement shows the bug in 0.4.0. Neither shows that ingest resumes: their filler file is never freed, and left 252 MiB of the 256 needed in three runs of four.
