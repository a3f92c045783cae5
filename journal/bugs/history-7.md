# history-7: a node that resumed gave an old answer as current

**Found by** a tester, as history-7.

**Showed.** After a pause of 7 s, a question got an answer from before the pause, with `stale: false`.

**Cause.** A request joined an identical computation under way, however long ago that had begun.

**Fix.** An answer is shared only with requests that came within 200 ms of its start. Later ones wait for it to end, and then share the next.

**Cost.** A repeat of a question that takes over 200 ms may wait for two computations in place of one.

**Test.** `TestAnAnswerThatBeganLongBeforeAQuestionIsNotGivenToIt` in `internal/serve/httpapi`. Without the fix, questions asked 6 and 7 s later get the first answer.
