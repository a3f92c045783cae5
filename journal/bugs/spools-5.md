# spools-5: the notice for a damaged spool file missed its flows' windows

**Found by** a tester, as spools-5.

**Showed.** A probe that states no progress lost a batch whose flows were 40 s older than the one before. Their window was final and empty.

**Cause.** The notice began at the source's newest time, and not at its progress.

**Fix.** A report that stands in for a batch reaches back by `slack`, as far as the open windows.

**Cost.** Up to 100 s more are marked. A `lost` beside flows still means those missed since the previous request.

**Test.** `TestLostFlowsOfASourceThatStatesNothingMayBeAsOldAsItsProgress` in `internal/ingest/flowlog`.
