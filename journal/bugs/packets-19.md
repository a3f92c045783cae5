# packets-19: a reply to a masqueraded port 4789 was taken for a tunnel

**Found by** a run of a fleet with masquerade, once.

**Showed.** A healthy machine said `probe_blind`, for a tunnel in another namespace. A script that masquerades to that port shows it.

**Cause.** Any datagram to port 4789, 8472 or 6081 whose first bytes fitted was taken for a tunnel's, and so was any to the port of the machine's own tunnel. Masquerade can give a client such a port. A DNS answer to it was ignored, so its query could fail too.

**Fix.** A DNS answer, and a datagram that conntrack has as a reply, are no tunnel's, unless both ports are the same.

**Cost.** A conntrack lookup for each sample of a tunnel. A reply that conntrack's default zone does not have can still give the notice, as its script in `test/known` shows.

**Test.** `TestReplyToAMasqueradedPortIsNoTunnel` in `agent/internal/probe`.
