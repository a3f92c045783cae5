# vaults-7: a restarted node gave an all-clear for a moment

**Found by** a tester, as vaults-7.

**Showed.** For up to half a second, a fresh answer lacked `callee_unprobed`.

**Cause.** A node that had yet to read the probes' machines answered as for a fleet with none.

**Fix.** Until then, an answer about a callee that has neither a caller nor a warning is stale.

**Left.** In that moment, an answer with callers can still lack the warning.

**Cost.** None beyond that label.

**Test.** `TestANodeGivesNoAllClearUntilItKnowsTheProbes` in `internal/query`, which fails without the fix.
