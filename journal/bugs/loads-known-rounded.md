# loads-known-rounded: two exports of the same calls counted twice if their times were rounded differently

**Found by** a reading, and shown by a tester as loads-known-rounded.

**Showed.** 65 calls counted as 100.

**Cause.** Two files' rows were compared by their exact times.

**Fix.** From [the work that was set aside](../set-aside.md): rows are compared at the coarser file's precision, rounded down and up, and the files are refused. Refusing all files of one command that share time was rejected, since every set of per-machine logs does.

**Cost.** Files that share time are read once more. Different calls that are equal at the coarser precision need `--distinct`.

**Test.** `TestTwoExportsWhoseTimesWereRoundedDifferentlyAreRefused` in `internal/tools/importer`.
