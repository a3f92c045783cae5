# tapes-3: a listing with no restore gave a tenant's calls to a range, and prolonged an outage

**Found by** a tester, as tapes-3.

**Showed.** After a sender's crash, a range had the calls of a lease that its listing left out. An old `unready` stood until the listed `ready`.

**Cause.** Only a restore put time in doubt.

**Fix.** The first is [listings-1](listings-1.md). A word on readiness that is not listed now ends at the progress, as after a restore.

**Cost.** An outage that did last is not shown for that time.

**Test.** `TestAnOutageEndsAtTheProgressOfASenderThatHasLostTrack` in `internal/leases/control`.
