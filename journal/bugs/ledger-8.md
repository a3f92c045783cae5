# ledger-8: hops and series were empty where calls were only witnessed

**Found by** a tester, as ledger-8.

**Showed.** Neither had a warning.

**Cause.** Only answers about edges looked at witnesses.

**Fix.** Both give `uncounted_calls`.

**Cost.** Hops that name an end read its edges too. The list of all hops warns only if the range has no flows.

**Test.** `TestGeneratedIncidentsAreToldAsTheyHappened` in `test/e2e`, which fails without the fix.
