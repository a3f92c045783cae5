# packets-18: in a conntrack zone, a socket's second DNS query ended at the Service's address

**Found by** a tester, as packets-18.

**Showed.** 10 of 20 answered queries were final as unattributed, with no notice.

**Cause.** After NAT to another port a query did not look like one, so only a socket's first was copied there. The others needed conntrack, which the probe reads only in the default zone.

**Fix.** A set in the kernel has the sockets that sent a query in this sweep. Whatever they send with a query's header is copied after NAT, to any port. Queries use neither conntrack nor the crossings. One that is answered but was not seen passing counts as lost.

**Failed attempt.** With the added rules, the kernel's replies to the install overflowed the socket's default buffer, and the library waited for ever. The socket now has a larger one.

**Cost.** A set entry for each socket that asks, and a lookup for each datagram; not measured. Other datagrams of such a socket may be copied too, for a sweep.

**Test.** `TestEachQueryIsFollowedToAnotherPortInAnyZone` in `agent/internal/probe`.
