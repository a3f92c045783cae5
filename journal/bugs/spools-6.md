# spools-6: while the read of one spool file hung, a probe sent nothing new

**Found by** a tester, as spools-6.

**Showed.** New batches were written, could not be read, and were given up after a minute.

**Cause.** One overdue read stopped all others, and a batch left memory as it was written.

**Fix.** Sixteen reads may hang before the rest stop. After that, new batches wait in memory.

**Cost.** Up to 17 threads.

**Test.** `TestOneReadThatHangsStopsNoOther` in `client`.
