# bounds-18: an import hangs and fails if one of its nodes has just paused

**Found by** a tester, as bounds-18.

**Showed.** It used up its whole timeout on one question.

**Cause.** The healthy node refused once, and that try then waited for the paused node.

**Fix.** Each try has 5 s, and twice as long after each that runs out.

**Cost.** A question that takes over 5 s is asked again.

**Test.** `TestAQuestionThatHangsIsAskedAgain`.
