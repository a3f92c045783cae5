# klaxons-9: an import took a live outage's page

**Found by** a tester, as klaxons-9.

**Showed.** An import of 33 good flows resolved the page of a dead service for a minute.

**Cause.** An outage counted as imported if any import's times had its start.

**Fix.** That holds only while there is no other flow source. No count says which source it came from.

**Cost.** Beside a live source, an import that ends within a recent outage pages at once, and not only after a minute. That half stays open.

**Test.** `TestAnImportedOutagePagesOnlyIfALiveSourceMayHaveShownIt` in `internal/query`.
