# stewards-2: after a restore, a stopped relay was put down to a probe that never stopped

**Found by** a tester, as stewards-2.

**Showed.** A gateway had ejected its backend, which paged. After a restore that was a warning, with `probe_stopped`.

**Cause.** A backup has no flow sources, so every window before a restore counted as one in which a probe may have stopped.

**Fix.** That guess is gone. The restore's notice still excuses a relay whose first five silent windows it touches, as any missing source does.

**Cost.** [rolls-4](rolls-4.md) is back for the windows that the backup had not judged: its last minutes, any that were parked, and all of a backup of 0.5.1. If a gateway's probe ended cleanly in those and never came back, its backend pages.

**Test.** `TestARestoreExcusesOnlyARelayThatStoppedWithIt` in `internal/query`.
