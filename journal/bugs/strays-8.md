# strays-8: a source that came to a running map marked its history late

**Found by** a tester, as the rest of [pods-7](pods-7.md).

**Showed.** A running static source was switched to another map, or a Kubernetes source with a load balancer's address was restarted at one. That map's final windows got `lease_too_late`.

**Cause.** A listing repeats the first acquire of a lease that gives way, and every route's own event. The map took those for late news of its own history.

**Open.** The fix was undone.

**Failed attempt.** The events keep their times. A source that a map did not know sends `claims_from`, which is how far that map had settled, and the map marks nothing before it. That also hid a source that was truly late, so a wrong owner was final with no notice ([vouch-9](vouch-9.md)).

**Rejected.** Dating those events where the map has settled. That would take an address from its true owner, if that is another source's plain lease. Asking first whether the address is vacant fails when both sources move, and the outdated one comes first.

**Test.** `test/known/strays/switched-static-marks-history.py`, which is expected to fail.

**Since 0.5.0** the agents send claims. [That decision](../agent-claims.md#options) says why this bug stays open.

**Two histories.** In one, the source's lines were true of this map's fleet all along, and it is switched over late. In the other, they were of another fleet until the switch. The source and the map get the same requests and answers in both. The first needs the notice, so it stays.
