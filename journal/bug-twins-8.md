# twins-8: one ICMP error that was seen twice failed two calls

**Found by** a tester of the fix of [field-3](bug-field-3.md), as twins-8. That fix caused it.

**Showed.** A healthy stream failed beside a refused datagram.

**Cause.** Each sighting counted as an error.

**Fix.** Between two addresses, only the observation point that saw most errors counts.

**Cost.** None.

**Test.** `TestAnICMPErrorFailsTheUnansweredCallBeforeIt` in `internal/tools/records`.

**Left.** Two sightings whose events name neither a node nor an observation point that differs are still two errors, as in the tester's script. It is expected to fail.
