# agents-2: a rollout and rollback in a map outage left the old route in force

**Found by** a tester, as agents-2.

**Showed.** Calls that went to `new` were final as calls to `old`.

**Cause.** No snapshot was taken in the outage, and finished pods did not count in routes.

**Fix.** As [agents-1](agents-1.md) and [agents-3](agents-3.md).

**Cost.** None.

**Test.** `TestRouteSkipsTheRunOfAPodThatIsFirstSeenFinished` in `agent/internal/kube`, which the code without the fix does not pass.
