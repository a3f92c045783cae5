# tails-7: a spool that had filled its disk was never sent

**Found by** a tester, as tails-7.

**Showed.** After 30 restarts the map had 108 of 1,100 requests.

**Cause.** A failed write ended the reader and its sending, and each run begins with a write.

**Fix.** The reader keeps the batch, goes on scanning, and tries again. The Hubble follower still exits, but first sends for up to 10 s.

**Test.** `TestASpoolThatHasFilledItsDiskIsSent` in `agent/internal/spool`. The script shows the retry.
