# operator-9: an unfinished 0.4.1 import of a log that names its exporters can't be finished

**Found by** a tester, as operator-9. It is open, and the account is the tester's. A fix that it suggests has not been tried.

Kind: hang. The command refuses, and answers warn that sources are behind.

It breaks I3 (a rerun finishes an import) and V1. It takes an import that was interrupted before the upgrade. The changelog, like reruns-4, warns only of Hubble captures, and this is a CSV file.

Kill a 0.4.1 import of a flow log with an `exporter` column, in which two exporters report one connection. Upgrade, and run the same command. It should finish. It exits with 1, since it takes the file for another that shares time with the first, and lists seven sources to run again or abandon. Finality is held for the whole cluster meanwhile. It showed in 3 of 3 runs. Without that one repeated row, the rerun finishes.

`foldReports` in `internal/tools/records/observers.go` is new, so the file has another ID. `planner.recognize` and `hasSentFor` in `internal/tools/importer` then don't know it. I would read the file unfolded if that ID matches an earlier release's import. If only the changelog is to change, it should say to finish all imports first, and this script can go.

Script: `unfinished-exporters-log.py`.

**Test.** Its script in `test/known`, which is expected to fail.
