# sniffs-10: one leftover entry hid that conntrack was off

**Found by** a tester, as sniffs-10.

**Showed.** UDP calls were in no total, with no notice.

**Cause.** Only an empty table showed it.

**Fix.** Once a second the probe looks up its latest datagram in each IP version. If that has no entry, it sends itself a datagram over loopback, and conntrack is off if that has none either. The lookup alone was rejected, since a firewall may exempt calls.

**Test.** `TestEntryFromBeforeDoesNotHideThatConntrackIsOff` in `agent/internal/probe`. [ferries-1](ferries-1.md) has the other side.
