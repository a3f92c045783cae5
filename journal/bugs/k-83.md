# k-83: a busy service behind a gateway with no routes had no callers

**Found by** a reading of what users would meet, as k-83. A tester then showed it.

**Showed.** `callers` said that there were none, and exited with 0.

**Cause.** The callers were only possible, and nothing warned.

**Fix.** An answer with no edge warns `target_unknown` if calls stopped at a middlebox that relays to its callee. So it is no all-clear, and exits with 3.

**Cost.** None.

**Test.** `TestAServiceWhoseCallersAreAllPossibleHasNoAllClear` in `internal/query`, which fails without the fix.
