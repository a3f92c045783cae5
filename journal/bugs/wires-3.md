# wires-3: UDP and long connections on a tagged VLAN across a bridge were missing, with no notice

**Found by** a tester, as wires-3.

**Showed.** Two guests talked on VLAN 5 with `bridge-nf-call-iptables=1`. Their handshakes showed, but not their DNS queries or a busy connection.

**Cause.** `br_netfilter` passes tagged frames by unless `bridge-nf-filter-vlan-tagged` is 1, and the probe did not look at that.

**Fix.** The bridge table counts the tagged TCP, UDP and SCTP frames that are forwarded to one station. While the count grows and that setting is 0, the probe says `probe_blind`. It can't see those calls, and changes no setting.

**Cost.** Six rules for each bridged frame. A tagged frame that a switch floods to the host gives the notice too.

**Test.** `TestTaggedFramesThatSkipTheIPHooksAreNamed` in `agent/internal/probe`.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.
