# admin-7: a gateway with no route that a proxy refused was not failing

**Found by** a tester, as admin-7.

**Showed.** The proxy's backend had no failing caller.

**Cause.** A proxy at which no edge stopped was skipped, and only edges showed where a proxy led.

**Fix.** A proxy that is relayed to is read too. For a gateway's own calls, the proxy's relays show where it led.

**Cost.** One more reading where a middlebox relays to a proxy, and another while such calls fail.

**Test.** `TestEveryViewFollowsFrontsAndProxiesToTheirBackend` in `test/e2e`.
