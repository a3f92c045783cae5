# gaps-10: `List` moves an acquire that no retirement took

**Found by** a tester, as gaps-10, in the fix of [relists-6](relists-6.md).

**Showed.** An acquire from between `retired_at` and `retired_through` was first sent after the retirement. A later `List` put a needless `lease_too_late` on windows that were right.

**Cause.** The client goes by the event's time alone.

**Fix.** The cluster knows what it took back. It takes a moved promise for a repeat if it has the unmoved one, and that stands.

**Rejected.** Moving such events in `Send` too. That could take an empty lease's acquire past a release in another call.

**Cost.** One more look-up for each promise of that time.

**Test.** `TestAListOnlyRepeatsWhatFirstCameAfterARetirement` in `internal/leases/control`.
