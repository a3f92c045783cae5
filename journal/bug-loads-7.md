# loads-7: after a restore from a backup that was taken during an import, the grown log is refused

**Found by** a tester, as loads-7. It is open, and the account is the tester's. A fix that it suggests has not been tried.

A hang, and rows left out, with notices. It breaks I3 and Z4, and "after a restore run the later commands again". It takes a backup that overlaps a routine import. It is near the known "import that is at work during a restore", but here the import ended well before the restore.

A log is imported with `--more`, grows, and is imported again. A backup is taken during the second run, which succeeds. After a restore, the same log is refused: "finish that one first". The open import holds finality. After `imports abandon` the log is still refused, since the abandoned import covers its time. Of 500,065 rows, 60 were in, in 4 of 4 runs. With a backup taken just after the run, all are.

`Table.Forget`, called from `control/backup.go`, drops the finished import whose last window was open. It keeps the open one, whose digest is chained to the dropped one, so no file can match it. Mark such imports as to be sent again, and keep their digests.

Script: `backup-during-import.py`.

**Test.** Its script in `test/known`, which is expected to fail.
