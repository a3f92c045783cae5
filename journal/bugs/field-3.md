# field-3: calls that an ICMP error refused counted as good

**Found by** a tester, as field-3.

**Showed.** 30 calls that kube-proxy rejected were good and final.

**Cause.** Events with no ports were skipped.

**Fix.** Each "unreachable" fails one call of its receiver that has no answer and began in the second before: one to the error's sender, or else the latest handshake.

**Cost.** If a router refuses one of two unanswered handshakes, the other may be the one that is marked. An error is tied only within its own file.

**Test.** `TestAnICMPErrorFailsTheUnansweredCallBeforeIt` in `internal/tools/records`.
