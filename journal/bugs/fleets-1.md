# fleets-1: a guest that only served moved to a machine with no probe, and its calls vanished

**Found by** a tester, as fleets-1.

**Showed.** A final window had no edge and no notice.

**Cause.** The fix of lists-9 had a probe state any guest that another probed machine called. It then vouched for that address for 200 s, wherever it was.

**Fix.** That fix is undone, since lists-9 costs only a needless notice or a delay.

**Cost.** lists-9 is open again for every pod that makes no calls.

**Test.** `TestWhoReportsACall` in `agent/internal/probe`.

**Since 0.5.0** [no probe hides a call](../probe-witnesses.md). That decision also deals with lists-9.
