# audit-6: an outage was dated by an earlier stray if its series could not be read

**Found by** a tester, as audit-6.

**Showed.** While no replica could read history, `since` was that of a stray 48 minutes earlier, in an answer that was not partial.

**Cause.** The search for a spell's start gave up in silence, and ran after the answer's labels were made.

**Fix.** It marks the reading, and the labels are made last. The fix is from the work that was set aside.

**Cost.** None.

**Test.** `TestAnAnswerWhoseSpellCanNotBeDatedIsPartial` in `internal/query`, which fails without the fix.
