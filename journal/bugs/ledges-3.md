# ledges-3: a dead backend's errors went to a next tenant behind the same nginx

**Found by** a tester, as ledges-3, before the change was released.

**Showed.** Behind the stock error page, the sound next tenant had 359 errors and paged, though it answered at another port.

**Cause.** Its answers renewed the address's last answer for lines with no upstream.

**Fix.** [That of ledges-2](ledges-2.md).

**Test.** `TestOnlyABackendsOwnReplyIsItsAnswerAndTheLatestStands`.
