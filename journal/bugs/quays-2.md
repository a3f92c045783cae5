# quays-2: calls to a gateway's redirected port missed its route, with no notice

**Found by** a tester, as quays-2.

**Showed.** Calls went through a published port to a gateway that redirects port 80 to 8080, which has the route. They ended at the gateway.

**Cause.** A call is followed through [one machine's port only](k-26.md), and [the fix of buoys-6](buoys-6.md) had taken the notice away.

**Fix.** That is reverted. The edge is still wrong, as k-26 says.

**Cost.** buoys-6 is open again.

**Test.** `TestPortThatLeadsToAnotherMachinesPortIsNoticed`.
