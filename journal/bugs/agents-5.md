# agents-5: a UDP server's own calls were dropped, and their replies drawn as calls to it

**Found by** a tester, as agents-5.

**Showed.** A relay that called from the socket that it listened on was final as the callee of its upstream.

**Cause.** Once a socket had been called, all that it sent was taken for a reply, and all that it got for a call.

**Fix.** The probe remembers exchanges: a client's socket on an ephemeral port, and the address that it called. Those say nothing of the server's other peers.

**Cost.** Between two fixed ports only conntrack decides. If it loses its entry, the end that sends next is the caller.

**Test.** `TestSocketThatServesOnePeerMayCallAnother`.

**Still open.** `test/known/agents/agents-5-entry-lost-between-fixed-ports.py` shows a late reply drawn as a call. Its packets are those of two peers that call each other in turn, as in gossip. Remembering the first direction would hide such peers' calls, and a notice for each turn would mark all their windows. No fix was tried.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.

**Since 0.5.1.** The probe [weighs conntrack, the ports and the calls that it remembers](paths-1.md), so the relay's calls have their direction again. In 0.5.0 they were undirected.
