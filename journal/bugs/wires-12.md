# wires-12: a node that died lost its last live calls if a Service listed its address

**Found by** a tester, as wires-12.

**Showed.** A Ready node, whose address was also a load balancer IP, made calls 45 s before it turned `Unknown`. They were unattributed, with no notice.

**Cause.** When its basis fell to that of the Service, all its unsettled time was judged anew by that, and the two tied.

**Fix.** The tenancy keeps the time at which its basis fell. Before that it gives way only to a tenant that the scheduler assigned.

**Cost.** A field in the agent's state.

**Test.** `TestDeadMachineKeepsItsLiveTimeAgainstAFront` in `agent/internal/ledger`.
