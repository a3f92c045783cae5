# twins-7: `--distinct` refused another machine's piped log

**Found by** a tester of the fix of [loads-1](loads-1.md), as twins-7. That fix caused it.

**Showed.** It "may be the start of standard input".

**Cause.** Standard input was taken for a path.

**Fix.** Only a lasting path identifies a file.

**Cost.** None.

**Test.** `TestPipedLogsShareNoPath` in `internal/tools/importer`.
