# lists-8: a port that is a machine's own for TCP and published for UDP draws most UDP calls at the machine

**Found by** a tester, as lists-8.

**Showed.** Of 240 UDP calls the container got about 100, with false notices.

**Cause.** What a probe had learned of a socket was not kept by protocol, so each protocol undid the other's.

**Fix.** It is kept by protocol.

**Cost.** None.

**Test.** `TestAPortMayBeTheMachinesOwnForTCPAndPublishedForUDP`.
