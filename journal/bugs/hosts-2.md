# hosts-2: an outage seemed over after 35 s if caller and callee shared a bridge

**Found by** a tester, as hosts-2.

**Showed.** A database's link went down. About 70 failures showed, and then none, though every call still failed.

**Cause.** Once the caller's ARP entry had failed, no SYN left it.

**Fix.** The bridge's rules copy ARP and neighbour solicitations. A guest's question that has no answer in 3 s gives a failed witness. None is sent if that address is known only as the guest's client.

**A first attempt** had only the witness. The default answer still said that the outage was over, with no warning, since the first failures in its range accounted for the witness. So a question that follows failed calls between the same addresses gives `probe_blind` too.

**Why no flow.** Ten new calls, or one retransmission of an old connection, give the same solicitations. So the answer lists a possible caller that has failed, and claims no count.

**Cost.** Six more rules on bridges, and up to 5 MB for who called whom. A guest that still sends to a removed neighbour is a possible caller of that address.

**Measured.** A guest made 10 calls a second to a dead neighbour, and then 50. In 30 s its bridge port carried 29 ARP requests with the same bytes each time, and no IP packet. So no count can be had from the machine's packets.
The row can't be called ongoing either, since a server that only closes a connection sends the same requests ([masts-2](masts-2.md)).

**Test.** `TestCallsToADeadNeighbourOnABridgeAreWitnessed`.
