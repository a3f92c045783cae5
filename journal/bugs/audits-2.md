# audits-2: a blast radius gave a quiet victim its outage's counts

**Found by** a tester, as audits-2.

**Showed.** A caller that had given up before the range was confirmed with 120 flows, above one that called. Another tester found it as vistas-5.

**Cause.** A victim with no edge took the counts of its failing row, which are the outage's.

**Fix.** A radius has only the range's counts. A victim with no edge and no recent failure is quiet, and keeps its trouble.

**Test.** `TestAVictimWithNoCallInTheRangeIsQuietInARadius` in `internal/query`.
