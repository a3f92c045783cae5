# senders-6: one unreadable spool file kept a probe from starting

**Found by** a tester, as senders-6.

**Showed.** With one bad inode the probe exited at each start, and sent none of 16 sound files.

**Cause.** Only a bad checksum counted as damage.

**Fix.** A file that can't be read is reported as lost, and left where it is. A lack of permission still stops the start, since an operator can cure that.

**Cost.** None.

**Test.** `TestAProbeStartsWithAFileThatCannotBeRead` in `client`, which fails without the fix.
