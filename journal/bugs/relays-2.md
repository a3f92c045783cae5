# relays-2: a renewal that had waited took the next tenant's calls

**Found by** a tester, as relays-2. The fix of [wakes-1](wakes-1.md) brought it.

**Showed.** A retired program returned 60 s behind while a source with no scope was away. Fifty calls of an address's new tenant became final as the old one's.

**Cause.** The renewal counted from the address's fixed time, and the same source's later release only from the cluster's.

**Fix.** A renewal counts no earlier than its source's fixed time as that listed, which is when it would have counted had nobody been away. See [what a retirement does](../retirement.md).

**Test.** `TestARenewalThatWaitedTakesNoTimeThatItsSourceCouldNotCorrect` in `internal/leases/control`.
