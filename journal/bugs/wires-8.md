# wires-8: a Service took back a load balancer IP that another source still held

**Found by** a tester, as wires-8.

**Showed.** A static line had taken over the IP. The Service then changed its owner, or was edited while its source was stopped, and had the calls again for good.

**Cause.** The change began a new tenancy, whose acquire ended the other source's lease. The book did not know that it had lost the address.

**Fix.** The book records from the map's `rivals` that a tenancy is `displaced`, and the one that continues it inherits that. Its acquires are not sent until the map says that the address is vacant.

**What stays.** A change within 5 s of the takeover may still end the other's lease. So may a listing after a restore.

**Cost.** A field in the agent's state. If the other lease ends just around the change, a few seconds go to nobody.

**Test.** `TestFrontThatChangesItsOwnerEndsNoLeaseOfItsSuccessor` in `agent/internal/ledger`.

**Later.** [Claims](../agent-claims.md) replaced this fix, and closed what it had left.
