# packets-16: an outsider's UDP calls counted twice if they passed a guest that routes

**Found by** a tester, as packets-16.

**Showed.** 10 DNS queries were final as 20, with no notice.

**Cause.** A datagram kept the link of its first pass, which was the guest's, so the host took the callee for its own.

**Fix.** It keeps the link of its last pass, as a handshake does.

**Cost.** None measured.

**Test.** `TestDatagramThatAGuestRoutesLeadsWhereItLastLeft` in `agent/internal/probe`.
