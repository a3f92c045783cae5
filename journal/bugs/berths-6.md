# berths-6: an agent that returned to a full table could not list

**Found by** a tester, as berths-6. The [limits on leases](k-4.md) caused it.

**Showed.** The static agent had 5% of memory, and was stopped while another source filled 30%. Its listing then got 400, and nothing settled.

**Cause.** A listing states no progress until its end, and a source got only half of the reserve in one window.

**Tried.** A larger reserve for listings still refused a large one. Each of the five hangs needed a mechanism of its own, so those were dropped.

**Fix.** The 400 is gone: nothing is refused that settling waits for.

**Cost.** Such input could fill a node again. Since 0.6.0 it [waits for more memory](../room-to-end.md) instead.

**Test.** `TestAFloodIsRefusedOnlyAheadOfSettlingOrWhenFullAndStopsNoOtherSource` in `internal/leases/control`.
