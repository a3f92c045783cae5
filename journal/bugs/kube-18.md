# kube-18: a handshake whose answer was lost counted as good calls

**Found by** a tester, as kube-18.

**Showed.** A SYN that was repeated for 31 s gave three good flows, if the server's node reported its SYN-ACKs.

**Cause.** A SYN-ACK counted as proof that the connection was open.

**Fix.** A SYN-ACK has a sign of its own, as has a dropped one. Neither outweighs repeats of the SYN. A reset after an answer still ends a good call.

**Cost.** A capture that has this case now gives other flows, and so another file id. It must not be imported again into a cluster that has it from an earlier release.

**Test.** Cases in `TestAFailedAttemptCountsOnce` in `internal/tools/records`, which fails without the fix.
