# field-2: under Cilium's aggregation, calls with no answer counted as good, and twice

**Found by** a tester, as field-2.

**Showed.** 30 calls with no answer were 51 flows, of which 42 were good.

**Cause.** Cilium reports a connection once in 5 s, so a capture has the SYNs at 0 and 7 s. One after 4 s was taken for a new attempt, and a lone SYN for a good call.

**Fix.** A first repeat may come 8 s later. A caller that gives up sooner leaves a lone SYN, which a filtered capture also has of good calls. So that fails only under `--unfiltered`, and other captures have [a notice](loads-known-missing-node.md).

**Cost.** Two unanswered attempts from one port within 8 s are one. More captures end within a handshake, and get that notice.

**Test.** `TestAnUnansweredSYNFailsUnderCiliumsAggregation` and `TestALoneSYNFailsOnlyIfTheCaptureWouldHaveItsAnswer` in `internal/tools/records`.
