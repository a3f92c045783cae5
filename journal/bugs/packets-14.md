# packets-14: UDP that an NFQUEUE held for over a second was failed

**Found by** a tester, as packets-14.

**Showed.** Five answered datagrams were final as failed, with no notice.

**Cause.** A datagram that had not passed within a second was taken for dropped.

**Fix.** It has 3 s to pass, as a handshake has, and the second in which it can be refused starts then. It is recognised after NAT however many others came meanwhile. If over 16,384 datagrams wait, or the sweep is shorter, the wait is cut short; on a machine that shows a queue, the datagram then counts as lost.

**Cost.** A datagram that the firewall drops in silence shows 2 s later, and progress waits as long. One that is held for over 3 s is failed.

**Test.** `TestDatagramThatIsQueuedHasThreeSecondsToPass` and `TestDroppedStreamFailsInEachSweepThatIsShort` in `agent/internal/probe`. `TestDatagramThatFindsTheSecondGateShut` now waits out the longer time, and expects the same.

**Still open.** After 3 s a held datagram and a dropped one have given the probe the same packets, and no wait is long enough for every queue. The scene `held-datagram` of `test/known/lanes/limits.py` shows it.
