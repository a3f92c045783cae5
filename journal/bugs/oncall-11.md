# oncall-11: a victim's own view said that it was spared

**Found by** a tester, as oncall-11, and by another as ledger-4.

**Showed.** Its row was `spared` in answers about the caller, and not in those about the callee.

**Cause.** All of a middlebox's good relays were compared with only the edges that the question picked.

**Fix.** A row that would be spared is judged again with every edge behind it.

**Cost.** One more reading for such a row.

**Test.** `TestACallerIsSparedInItsOwnViewOnlyIfAllAre` in `internal/query`, which fails without the fix.
