# spools-2: after its spool's volume was away, a restarted probe stated no progress

**Found by** a tester, as spools-2.

**Showed.** Its old files got 409 for good, and held its progress at their time.

**Cause.** A missing file passed for a damaged one, so its loss was stored under its name. The file then came back, and every kept batch but an expired one held progress.

**Fix.** A file is only unreadable if the spool's lock file is missing too. A batch that gets 409 holds no progress: only this probe has used its name, so the cluster has it or the report of its loss.

**Cost.** None.

**Test.** `TestASpoolWhoseVolumeIsAwayIsNotDamaged` and `TestABatchWhoseNameIsTakenHoldsNoProgress` in `client`.
