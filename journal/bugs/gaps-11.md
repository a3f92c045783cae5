# gaps-11: a restart's listing ended leases from after its own time

**Found by** a tester, as gaps-11, in the fix of [spools-3](spools-3.md).

**Showed.** A program read on from its progress, and listed what held there. Its predecessor's later acquires and routes were ended, and sending them again was a repeat.

**Cause.** A listing ended all that it left out.

**Fix.** Those from its stated time on are [unconfirmed](audit-1.md). Once the source's progress has passed them all, a second listing decides them.

**Cost.** Settling waits at the first of them until then.

**Test.** `TestAfterARestartAListDecidesNothingFromAfterItsTime` in `internal/leases/control`.
