# paths-10: datagrams that a firewall stopped behind a published port failed at the machine

**Found by** a tester, as paths-10.

**Showed.** DNS queries were final as failed calls to the machine, and their server had none.

**Cause.** A datagram's real destination was only seen after the firewall.

**Fix.** A sampled datagram is copied again if NAT has changed its destination. [The design](../probe-checks.md) has what else was tried.

**Cost.** Two more sets in the kernel, whose entries last 100 ms.

**Test.** `TestEachQueryThatTheFirewallDropsAfterNATFailsAtItsBackend`.
