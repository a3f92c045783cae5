# field-4: a node's calls to a Service's address on its own link were that service's

**Found by** a tester, as field-4.

**Showed.** 10 calls of a node were final as `shop/checkout -> shop/checkout`.

**Cause.** The kernel takes a bound address for the source of a call to it, and that address is leased to the callee.

**Fix.** If NAT leads such a call elsewhere, its opener is the machine's address for the same network, or else that of the default route. A call to the machine's main address on a link keeps that.

**Cost.** A route lookup for each such call.

**Test.** `TestMachinesCallToAServicesAddressOnItsOwnLinkIsTheMachines`.
