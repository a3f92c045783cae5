# victim-past-its-end: a victim's count had a window after its end

**Found by** the fault test across regions, as `victims-true` and `failing-listed`, in one region alone.

**Showed.** A final outage gave a victim 219 calls in a time in which it had made 198. The next window had the other 21.

**Cause.** An outage keeps no cell for a window in which only bystanders called. On recovery a member took its end from the outage's last cell, and its calls from all before the first calm one.

**Fix.** A victim ends no earlier than its last counted window.

**Test.** `TestAVictimThatHasEndedHasJustTheCallsOfItsWindows` in `internal/outage`. Two of its 3,000 histories failed before. The run's own record was not played again.
