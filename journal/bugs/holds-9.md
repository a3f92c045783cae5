# holds-9: retiring an imported source marked all its history

**Found by** a tester, as holds-9.

**Showed.** An import sent `until_released` leases under a source's name. Retiring that source put `lease_too_late` on right, final windows.

**Cause.** A source that only `events_only` has made has no progress, so its leases were released at time 0.

**Fix.** It is taken to have reached the end of its newest event's window.

**Cost.** None.

**Test.** `TestRetiringAnImportedSourceLeavesItsHistoryUnmarked` in `internal/leases/control`.
