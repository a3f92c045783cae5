# loads-5: a rotation between two exporters' rows of a call counts it twice

**Found by** a tester, as loads-5. It is open, and the account is the tester's. A fix that it suggests has not been tried.

Wrong answer in final windows, with no notice. It takes plain use. It goes against B5's "exactly once" as a user would read it. I16 promises the folding only within one file, but neither the manual nor the known issues say that this case counts twice.

A collector's log has two routers' rows for each call, a second apart. It is rotated between them, and the files are imported in turn with `--more`, as in "Importing a series of files". Both commands exit with 0, and 30 calls are final as 40, in 4 of 4 runs. In one file they are 30. A busy log has such calls at each rotation, up to a minute's worth.

`reachOf` in `importer/plan.go` widens `From` and `To` only for captures. Widen them by `observerSkew` for a file with several observers, so that it is refused alone. Better still, fold its rows against the file before it.

Script: `observer-rows-in-two-files.py rotated`.

**Test.** Its script in `test/known`, which is expected to fail.
