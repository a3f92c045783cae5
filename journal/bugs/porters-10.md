# porters-10: one request marked the next year with flows_lost

**Found by** a tester, as porters-10.

**Showed.** A finish of an import with a gap that ended a year ahead got 200, with the leases token. No order removes a notice.

**Cause.** Nothing compared a gap with the clock, and the token was checked only against the imports.

**Fix.** No notice of an import reaches past `future-limit`. A gap is cut there, since a refusal would leave its import unfinished, and an import with a later flow does not begin. Gaps, held flows and `settles` need the flows token.

**Cost.** A capture with leases and no call at all needs the admin token, if it has a gap.

**Test.** `TestAGapEndsWhereNoFlowCanBeYet` in `internal/node`, `TestAnImportOfFutureFlowsDoesNotBegin` in `test/e2e`, and the test of tokens in `internal/serve/httpapi/imports_test.go`.
