# tenures-7: a static source that was refused its name could not be renamed

**Found by** a tester, as tenures-7.

**Showed.** It exited on its own directory. With an empty one, the calls of the refused time were a range's.

**Cause.** The name was saved before any map had taken it, and nothing recorded the first start.

**Fix.** A new directory records when it was first refused. Until its first round it may take another name, and that round answers for the time since, as far as it has not settled.

**Test.** `TestASourceThatWasRefusedItsNameAnswersForThatTimeUnderAnother` in `agent/internal/ledger`. The tester's script passed three times, and is gone since it raced with settling.
