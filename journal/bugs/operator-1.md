# operator-1: restore onto a busy port left a directory that would not start

**Found by** a tester, as operator-1.

**Showed.** `restore --dir` advised another `--port`, and then neither `restore` nor `up` worked with it.

**Cause.** The directories were filled, with the founders' addresses, before the ports were checked.

**Fix.** The ports are checked first.

**Cost.** None. A port that is taken during the restore still fails it, and `up` on that port then starts it.

**Test.** `TestARestoreOntoABusyPortWritesNothing` in `cmd/leasemap`. Without the fix, three directories are left.
