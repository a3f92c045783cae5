# reruns-1: another import of the same lease table ends an interrupted import's hold (lost data)

**Found by** a tester, as reruns-1.

**Showed.** **Promise:** importing.md, "An import that fails midway or is interrupted keeps its hold, without limit". Takes a Ctrl-C. **Steps:** interrupt `import leases.csv a.csv` among its events. Finish `import leases.csv b.csv`. Let the probe and scheduler go on. Run the first again. **Got:** windows are final without a.csv, with no warning. The rerun exits 0 with all 300 flows `LATE`. 2 of 2. The control gives the second import another table. **7dcf193 and 0.4.0:** pass. A regression. journal/bugs/excerpts-7.md names this cost for a paused import; the manual and Known issues don't.

**Cause.** `surveyEvents` (leases.go) takes every `-hold-` source of these events into `leftHolds`, whatever its files.

**Fix.** Each file has a hold of its own while the events go. Its name has the number of the file's flows and a digest of them. An import ends an earlier hold only if one of its files begins with exactly those flows, so it has sent them all.

Not taken: a fingerprint of the first flow, since two logs with whole seconds can begin alike.

**Cost.** One more source, and one more pass, for each file of an import with lease events. If a file was changed otherwise than by growing, its first hold stays until it is retired.

**Test.** `TestOnlyAnImportOfItsFlowsEndsAHold`.
