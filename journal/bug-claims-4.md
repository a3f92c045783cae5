# claims-4: a dead node gets its address back from its successor when a Service has led there

**Found by** a tester, as claims-4.

**Showed.** B1, and the same changelog line. n1 is Unknown, db takes its address, a Service with no selector leads to db and is deleted. Expected `web -> db`; got `web -> node:n1`, no notice.

**Cause.** the node's Heard tenancy still lasts in the book, so `settle`/`amend` acquires for it again. Fix: keep asking about a silent machine's address, and end its tenancy once another source owns it.

**Fix.** None has been tried.

**Cost.** None.

**Test.** Its script in `test/known`, which is expected to fail.
