# hosts-3: UDP that NAT led from a link-local address was missing

**Found by** a tester, as hosts-3.

**Showed.** Of TCP, DNS and UDP calls to 169.254.20.10, only TCP showed.

**Cause.** A datagram was left out by the address that was dialled.

**Fix.** One to a link-local unicast address waits, and is judged by where NAT sent it.

**Cost.** Datagrams that stay link-local wait too.

**Test.** `TestDatagramsThatNATLeadsFromALinkLocalAddressCount`.
