# inputs-21: `recompute --to` passed windows that it never compared

**Found by** a tester, as inputs-21.

**Showed.** Flows from before retention gave "Final windows compared: 5", and exit code 0.

**Cause.** It counted every window before the end of an answer that had been cut to retention.

**Fix.** Windows before the answer's start are counted apart, and it fails if no other was compared.

**Cost.** None.

**Test.** `TestWindowsBeforeHistoryAreNotCompared` in `internal/tools/recompute`.
