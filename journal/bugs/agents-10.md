# agents-10: a first call with no NAT took 6 to 10 s to show

**Found by** a tester, as agents-10.

**Showed.** A first call to a port of another machine's container showed after 5.8 to 9.7 s.

**Cause.** The probe paused 3 to 6 s before it asked, and then wanted a reading of the machines from 4 s after the call.

**Fix.** It asks within a second, or at the node's next reading if it has just asked. An address that is no machine's own frees a pod's call at once, and is checked afterwards. The script's calls took 1.1, 2.4 and 2.9 s. Asking nothing would misdraw the first calls to every new NodePort, since a probe can't tell a machine's address from a pod's.

The first call to a machine's own process still waits for that machine's progress. Only it knows that the port is not forwarded. Three such calls took 6.8 to 10 s.

**Failed attempt.** The callee's probe stated the mark of each caller's first call to a socket that it does not forward, and both probes queried at once. Nine calls took 2.4 to 4.5 s. It was not kept. A server with new callers would store its description every second, its port number would count as published in the whole fleet, and its marks would crowd out those of forwarded calls, which then lose their backends. A caller whose probe had restarted would still wait, as the callee can't know of that.

**Cost.** Calls to a machine in its probe's first seconds may end at the machine, with a notice. In a fleet of over 2,500 probes a query waits up to 20 s.

**Test.** `TestFirstCallToAPodWaitsForOnePromptQuery` in `agent/internal/probe`.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.
It stays in a large fleet, as the scene `first-call-in-a-large-fleet` of `test/known/lanes/limits.py` shows.
