# backup-15: declaring and then retiring a source marked all its history

**Found by** a tester, as backup-15.

**Showed.** An ended lease source was declared, and then retired. Four days of windows got `lease_too_late`.

**Cause.** Declaring clears the progress, and retiring released the leases at that progress of 0.

**Fix.** A lease source keeps the progress that it last had, and is retired at that while it has none.

**Cost.** None.

**Test.** `TestADeclaredSourceIsRetiredAtTheProgressThatItHad` in `internal/leases/control`.
