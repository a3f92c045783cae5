# lists-2: a restore revived a stuck agent that had been retired

**Found by** a tester, as lists-2.

**Showed.** The agent only greeted, yet it was awaited again at its old progress, and nothing settled.

**Cause.** Its greeting named the former cluster, which declared the source afresh. Its old statement was then news.

**Fix.** As for [lists-4](lists-4.md): it stays retired until it states more than it had, and is then asked to list.

**Cost.** An agent that recovers may list twice.

**Test.** `TestARetiredSourceStaysSoAfterARestoreUntilItStatesMore` in `internal/leases/control`.
