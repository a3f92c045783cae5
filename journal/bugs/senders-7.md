# senders-7: a spool disk that hung stopped the probe altogether

**Found by** a tester, as senders-7.

**Showed.** With its file system frozen, a probe sent nothing, logged nothing, and did not stop.

**Cause.** The spool was written with the probe's lock held, and with no time limit.

**Fix.** A read or write that takes 10 s counts as failed, so batches wait in memory and are sent. No other starts until it returns. Then its file and those of the batches that were stored meanwhile are removed. The directory stays locked until then.

**Cost.** `Add` may wait 10 s, once. The kernel does not let a process go while one of its threads waits for a frozen disk. A probe that starts on such a disk still waits for it.

**Test.** `TestAProbeSendsAndStopsWhileItsDiskHangs` in `client`.

`zones/senders.py hung-spool` in `test/known` shows the wait at the start, with a named pipe for the file that hangs, and is expected to fail.
