# packets-7: a UDP socket that called a pod directly and by its Service got a failed call to nobody

**Found by** a tester, as packets-7.

**Showed.** Every datagram was answered, yet one flow was failed and ended at the Service's address.

**Cause.** The direct datagram shut the gate after NAT, and only datagrams that NAT had changed were noted as having done so.

**Fix.** Direct ones are noted too, in room of their own, so that they push out no translated one.

**Cost.** A conntrack lookup for each later sample of a direct stream, and up to 12,500 more entries. With more than that in the table, direct datagrams go unnoted. A datagram that is then not seen passing counts as lost, and not as failed, if conntrack shows that its socket also sends straight to its backend.

**Test.** `TestSocketMayCallAPodBothDirectlyAndByItsService` and `TestDirectDatagramThatFindsNoRoomFailsNoCallToItsService` in `agent/internal/probe`.
