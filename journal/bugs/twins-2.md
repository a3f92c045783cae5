# twins-2: a service that reset its callers had no callers

**Found by** a tester of the fix of [field-1](field-1.md), as twins-2. That fix caused it.

**Showed.** Ten pooled connections were reset after a crash, and the final answer was empty, with no warning.

**Cause.** Every window in which one end only reset the other was dropped.

**Fix.** If the callee resets and no pod is known to have changed, the window is a failed flow.

**Cost.** If a capture begins after a server's address was reused, its old client's keepalive is a failed call to the next tenant.

**Test.** `TestAConnectionThatAnEndHasLostMakesNoFlow` in `internal/tools/records`.
