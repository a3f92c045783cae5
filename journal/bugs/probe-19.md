# probe-19: a new tenant's first datagram was missed

**Found by** a tester, as probe-19.

**Showed.** An address's next tenant sent one datagram from the same fixed port, 3.5 s after the last one's, and had no edge.

**Cause.** The set that lets one datagram be copied in a sweep was keyed by addresses and ports, which outlive a tenant.

**Fix.** For UDP that comes in on Ethernet, the key has the sender's hardware address too.

**Cost.** One more set. A next tenant that has the same hardware address as well is still taken for the last one within a sweep.

**Test.** `TestNextTenantsDatagramFromTheSamePortCounts`.

**Still open.** `test/known/probe/probe-19-same-hardware-address.py` shows the tenant with the same hardware address. Only its bridge port differs. Rules at the IP hooks can't read that, and can't share a set with a bridge's table. Emptying the set whenever a link appears would count every running stream once more. No fix was tried.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.
