# deeds-8: a new version or zone was dated back

**Found by** a tester, as deeds-8.

**Showed.** Calls that failed under `version=16` were final as version 17's, since the line was edited before they had settled.

**Cause.** A tenancy had one set of labels, and its claims were replaced for all open time.

**Fix.** A claim has only the labels that held for all its time. A tenancy keeps its former labels, and its claims part where they changed. Between the two snapshots it has those that both have. Only a zone that had yet to be known is still dated back.

**Test.** `TestAVersionHoldsFromWhenItWasGiven` in `agent/internal/ledger`.
