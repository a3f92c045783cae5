# feeds-18: a handshake that hung counted as good if it ended in its window

**Found by** a tester, as feeds-18.

**Showed.** Ten handshakes of 7 s gave no failed flow.

**Cause.** A window with traffic was not looked at for SYNs.

**Fix.** A window keeps the time of its first traffic. SYNs that all come before that belong to the handshake.

**Cost.** Such a capture has another ID than in 0.4.0, so it is refused while the windows of that import are open.

**Test.** `TestAHandshakeThatHangsFailsWhereverItsWindowEnds`.
