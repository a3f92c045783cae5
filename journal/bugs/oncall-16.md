# oncall-16: flows that were in no total yet were a sure fall

**Found by** a tester, as oncall-16, and by another as ledger-9, ledger-10 and ledger-13.

**Showed.** A steady caller had surely fallen, or had stopped. Its probe was behind, its batch was late (ledger-10), its proxy's relays were late (ledger-9), or its calls were only witnessed at a front (ledger-13).

**Cause.** A settled window was taken for complete. Late and witnessed rows put a change in doubt only if they were of the pair itself, and it had no counted flows.

**Fix.** A fall is sure only in windows that every probe has sent. A change is doubtful if its quieter range has late or uncounted calls of the pair, at its fronts, or among its proxy's relays. Late relays give `late_flows`.

**Cost.** A comparison with sure changes takes up to a few more readings.

**Test.** `TestFlowsThatAProbeHasYetToSendAreNoSureFall` in `internal/query`, `TestGeneratedIncidentsAreToldAsTheyHappened` in `test/e2e`, and `TestCallsThatAreWitnessedAtAFrontAreNotSurelyGoneAndAProxysOwnPortPagesForNobodyElse` there. Each fails without the fix.
