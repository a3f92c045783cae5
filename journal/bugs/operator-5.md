# operator-5: an upgrade from 0.4.1 left nodes and Services unattributed for the agent's stop

**Found by** a tester, as operator-5.

**Showed.** The source was stopped for 25 s for its upgrade. Nodes and `.svc` names had no owner in that time.

**Cause.** They had become fronts, and a changed role counted as an edit that nobody had watched.

**Fix.** A node or Service that differs only by that role goes on as a front from the last snapshot. The work that was set aside had only marked that time.

**Cost.** None.

**Test.** `TestStopInWhichHoldersBecameFrontsIsStillTheirs` in `agent/internal/ledger`.
