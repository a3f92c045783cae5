# probe-7: calls that the machine's firewall stopped were final as good

**Found by** a tester, as probe-7.

**Showed.** A UDP stream that a new rule dropped stayed good for as long as it lasted. So did handshakes whose SYN-ACK was dropped.

**Cause.** Any conntrack entry was taken for proof that a datagram had passed, but dropped datagrams keep an old entry alive. A SYN-ACK was copied before the firewall.

**Fix.** A SYN-ACK is copied after the firewall. A datagram has passed only if it is copied there too or, where NAT changes it, if one of its exchange was within the last sweep.

**Failed attempt.** The first rule left the datagram's sender in a set, and the second copied that sender's next datagram and deleted the entry. That was exact, but the kernel keeps deleted entries for a while, all in one bucket. A socket with many peers slowed its own packets so much that `TestProbeFitsItsManifestWith200000BusyEntries` did not end in 8 minutes.

**Cost.** A busy stream through NAT shows as failed up to one sweep later than a direct one. The probe asks conntrack once in each sweep of such a stream.

**Test.** `TestStreamFailsOnceTheFirewallDropsIt`, `TestHandshakeWhoseAnswerTheFirewallDropsFails` and `TestDatagramThatFindsTheSecondGateShut`.
