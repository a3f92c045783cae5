# sprints-7: while a victim's probe was blind, a bystander ended the outage

**Found by** a tester, as sprints-7.

**Showed.** A job that had not called meanwhile was served, and the outage was final as recovered. So it was after a restore.

**Cause.** The rule of [relays-4](relays-4.md) had been narrowed to silent probes, with that of [gongs-6](gongs-6.md).

**Fix.** A blind probe and a restore count again.

**Cost.** `flows_lost` does not count, and that is listed. One lost flow gives that notice, and final outages would then differ from `recompute`'s.

**Test.** `TestOnlyCallersThatHaveFailedEndAnOutageWhoseProbeIsMissing` in `internal/outage`.
