# probe-24: an address's next tenant was taken for the last one's UDP server

**Found by** a tester, as probe-24.

**Showed.** A new tenant called from the port on which the last one had served, and was drawn as the callee.

**Cause.** The probe remembered servers' sockets for up to 20 minutes, and believed that before conntrack.

**Fix.** It remembers no servers: see [agents-5](agents-5.md). Between two fixed ports, conntrack decides.

**Cost.** That of agents-5.

**Test.** `TestSocketThatServesOnePeerMayCallAnother`, in which a socket that has served goes on to call.
