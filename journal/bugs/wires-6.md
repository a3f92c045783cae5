# wires-6: calls that NAT sent to 127.0.0.1 were missing

**Found by** a tester, as wires-6.

**Showed.** A machine published a process on loopback through `route_localnet`. The calls of an outsider and of its own container were missing, with no notice.

**Cause.** A call was left out if its callee after NAT was on loopback, whatever was dialled.

**Fix.** One that came in by a link is kept. It ends at the socket that was dialled if that is the machine's, as the caller's probe would have it, and otherwise at the machine's address, as after a redirect.

**Cost.** A route lookup for each such call to an address that is not the machine's. The machine's own calls that NAT sends to loopback are still left out.

**Test.** `TestCallThatNATSendsToLoopbackEndsAtTheMachine` in `agent/internal/probe`.
