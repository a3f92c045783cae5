# fleets-3: after a router died, its standby marked every window as lost and doubled

**Found by** a tester, as fleets-3.

**Showed.** The counts were single, and the notices lasted. The fix of packets-11 caused it.

**Cause.** A quiet probe kept all its claims, those on callers that pass through it too.

**Fix.** It keeps only those on its own addresses.

**Cost.** If one of two routers in a row has a paused probe, calls can count twice with no notice, as before that fix.

**Test.** `TestCallsThatASecondProbeReportsAreNoticed` in `agent/internal/probe`.

**Since 0.5.0** [no probe hides a call](../probe-witnesses.md). Routers choose by one rule on the addresses, and state no callers, which replaces this fix and what it left.
