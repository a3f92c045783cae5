# verdicts-9: a deep radius missed rejections at a proxy's front if the caller also called directly

**Found by** a tester, as verdicts-9.

**Showed.** Wrong answer (A14, A18), in an outage longer than the range. web was `failing` in orders' radius, and well in db's.

**Cause.** `blast.suspects` found the proxy by edges and quiet sightings, and a pair with an edge in the range has no sighting.

**Fix.** It also walks back by the relays of the hour before, and by routes. That only picks whom to ask about; the verdict is made as before.

**Cost.** The whole graph keeps the pairs of the earlier relays.

**Test.** `TestADeepRadiusFindsAProxyByItsEarlierRelays` in `internal/query`.

**Since 0.5.0** [rejected calls have targets](../targets-of-rejected-calls.md). That closed this bug.
