# reruns-1: another import of the same lease table ends an interrupted import's hold (lost data)

**Found by** a tester, as reruns-1.

**Showed.** **Promise:** importing.md, "An import that fails midway or is interrupted keeps its hold, without limit". Takes a Ctrl-C. **Steps:** interrupt `import leases.csv a.csv` among its events. Finish `import leases.csv b.csv`. Let the probe and scheduler go on. Run the first again. **Got:** windows are final without a.csv, with no warning. The rerun exits 0 with all 300 flows `LATE`. 2 of 2. The control gives the second import another table. **7dcf193 and 0.4.0:** pass. A regression. journal/bug-excerpts-7.md names this cost for a paused import; the manual and Known issues don't. **

**Cause.** `surveyEvents` (leases.go) takes every `-hold-` source of these events into `leftHolds`, whatever its files. **Fix:** put a fingerprint of each file's first flow in the hold's name, and end only holds whose files this import has. Print the others' retire commands. **Script:** `other-import-ends-hold.py`

**Fix.** None has been tried.

**Cost.** None.

**Test.** Its script in `test/known`, which is expected to fail.
