# loads-6: a log with an exporter column is not known again when it has grown

**Found by** a tester, as loads-6.

**Showed.** A log that had grown by a second firewall's denial, or by a row with no source port, was refused with 65 of 120 calls in. Without `--more`, the 65 were listed as late too.

**Cause.** The digest is of the flows after folding. A denial changes an imported flow, and rows with no port come before all that name an observer.

**Fix.** An [origin](../import-origins.md) hashes each flow with its row's number and its row's own verdict. An unfinished import is sent with only the denials that its file had. A later denial is a failed witness, also at the flow's very instant.

**Cost.** One more record for such a denial. A flow that was imported as good stays so, beside its failed witness.

**Test.** `TestAGrowingLogCountsOnceThroughInterruptionsExpiryAndRestores` in `internal/tools/importer`, and `TestADenialOfAnImportedCallIsAFailedWitness`.
