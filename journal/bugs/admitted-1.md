# admitted-1: an import that its token could not finish held the watermarks

**Found by** a tester, as admitted-1.

**Showed.** An import of leases and flows with the flows token failed, and left a hold without limit.

**Cause.** Either token could begin any import.

**Fix.** A token begins or finishes only imports whose records it may send.

**Cost.** None.

**Test.** `TestAnImportThatItsTokenCouldNotFinishDoesNotBegin` in `internal/serve/httpapi`.
