# tails-24: a run's damaged last step had no notice on its windows

**Found by** a tester, as tails-24.

**Showed.** 76 of 100 requests counted, with no label.

**Cause.** The loss was left to a missing number, and a run's last is never missing.

**Fix.** The next batch reports it.

**Test.** `TestARunsDamagedLastStepIsReportedByTheNextBatch` in `agent/internal/spool`.
