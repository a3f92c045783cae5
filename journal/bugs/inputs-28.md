# inputs-28: whois asked no second node after a stale answer

**Found by** a tester, as inputs-28.

**Showed.** With long names it gave the previous tenant, labelled stale, though two nodes knew better.

**Cause.** `isStale` read only the first 300 bytes.

**Fix.** It looks through the whole answer, and decodes one that may be stale.

**Cost.** A stale answer is parsed twice.

**Test.** `TestAStaleAnswerIsKnownHoweverFarInItSaysSo` in `client`.
