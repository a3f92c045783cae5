# wires-11: a UDP server on a port over 32767 gives `flows_lost` on a healthy fleet

**Found by** a tester, as wires-11.

**Showed.** 40 good calls to port 51820 through a masquerade with `--random-fully` all counted, but with `flows_lost`. From a pod whose ports begin at 1024, about half counted.

**Cause.** `datagrams.isFromClient` does not believe conntrack that a port under 32768 called one above it. The datagram counts as lost before the reporter decides whose it is.

**Tried.** Believing conntrack. The tester's script then passed, but in `TestServersDatagramIsNeverACall` a server was reported as its client's caller, with no notice. That is worse, so it was not kept.

**Considered.** Counting a loss only if this probe would have reported the call. By reading, the server's replies would still count: they look like the calls of a local client whose conntrack entry was lost, which no other probe reports.

**Not fixed.** Left to try: believe conntrack once the receiving socket has had several such callers.

**Test.** The tester's script.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.
