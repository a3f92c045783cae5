# ledger-12: a rejected caller was inconclusive only in its own view

**Found by** a tester, as ledger-12.

**Showed.** Four rare callers failed together at a front, and three of them were known at a backend that the first one's answer never read.

**Cause.** So they were unconfirmed there, and fell out of the pool.

**Fix.** The other targets of unconfirmed peers are read too.

**Cost.** One more reading, in open windows.

**Test.** `TestPeersThatAnotherTargetConfirmsCountInACallersOwnView` in `internal/query`, which fails without the fix.
