# wires-14: connections that the firewall has cut go on counting as good calls

**Found by** a tester, as wires-14.

**Showed.** After `iptables -I FORWARD -j DROP`, ten connections with heartbeats from both ends gave 20 good flows in the next two windows, with no notice.

**Cause.** TCP samples are copied before the firewall, and `repeats.pair` takes both ends' retransmissions for proof.

**Tried.** Sampling at the `leaving` hook. The tester's script then passed, but `TestCallToANodePortOnLoopbackIsTheMachines` lost a flow. Packets have their real ends there, and by reading conntrack can't find a connection by those if both of its ends are translated, as a masqueraded Service's are. It was not kept.

**Not fixed.** Left to try: keep the samples where they are, add a second gate after the firewall as UDP has, and match the two copies by their sequence numbers. That doubles the gates' memory, and UDP's two gates have caused several bugs by getting out of step.

**Test.** The tester's script.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.
