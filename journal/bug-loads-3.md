# loads-3: once a growing log is older than history, its new rows are refused for good, or old ones count again

**Found by** a tester, as loads-3. It is open, and the account is the tester's. A fix that it suggests has not been tried.

A broken promise that leaves rows out; with `--distinct`, a wrong answer whose only notice is `late_flows`. It breaks I10 and I5 ("the other flows count"). It takes plain use with default settings, and a log that is not rotated within `retention`.

A daily job imports one log with `--more`. From day 33 each run ends with "Nothing was imported", since the file overlaps its own import of the day before. The hold of `--more` stays, so finality stops too. Of 2,400 rows, 1,920 were in. With `--distinct` (loads-3b), each run counts the open window again, which gave 2,420, and lists all history as late again, which gave 4,060 false late flows. Each showed in 3 of 3 runs. A log of 20 days passes.

`Table.Forget` drops the log's first import as it expires. Each later digest is chained to the one before (`chained` in `plan.go`), so `leadingImports` knows none of them. Keep each import's own digest and its offset in the file, or keep a stub of a forgotten import while a later one is chained to it.

Script: `log-outlives-history.py`, also with `--distinct`.

**Test.** Its script in `test/known`, which is expected to fail.
