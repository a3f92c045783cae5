# wires-2: flooded handshakes counted twice

**Found by** a tester, as wires-2.

**Showed.** An outsider made 20 calls to a bridged guest that answered from a second link, so the switch flooded them. A second bridging host reported them too: 40 flows, with no notice.

**Cause.** Since 7e22788 a call that had not failed was no stray. But a handshake is also concluded from the opener's ACK alone, which is flooded as its SYN was.

**Fix.** Such an ACK is not taken for an answer when strays are judged. The bridge's table decides, as for a call with no answer.

**Cost.** If a guest's answers do not pass its host, and the bridge does not know the guest, its calls from outside get a notice and do not count.

**Test.** `TestFloodedHandshakeIsNoCallThoughItsOpenerConfirmsIt` in `agent/internal/probe`.
