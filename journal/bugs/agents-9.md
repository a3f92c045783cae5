# agents-9: a UDP server that answered from a fresh port was drawn as the caller

**Found by** a tester, as agents-9.

**Showed.** Beside the true edge there was a final one from the server to its client.

**Cause.** Such an answer makes a conntrack entry of its own, between two ephemeral ports.

**Fix.** What an address sends to a client's socket that has called it is a reply, from whichever port. See [agents-5](agents-5.md).

**Cost.** For 10 to 20 minutes, a real call to that very socket from that address is taken for a reply too. Their packets are alike.

**Test.** `TestReplyFromAnotherPortIsNoCall`.

**Still open.** `test/known/agents/agents-9-call-taken-for-reply.py` shows a real call taken for a reply. A shorter memory would only trade that for slow replies drawn backwards, and a notice would mark every TFTP transfer. No fix was tried.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.
