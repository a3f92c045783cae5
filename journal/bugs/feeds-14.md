# feeds-14: a host name that no longer existed kept its address from the next host

**Found by** a tester, as feeds-14.

**Showed.** After NXDOMAIN, the next host got the address 55 s late.

**Cause.** A failed lookup left the last answer current.

**Fix.** That a name has no address counts as an answer, so its addresses only linger. Other failures do not: a timeout would give a shared address to the other host alone.

**Cost.** None.

**Test.** `TestOnlyAHostThatIsGoneGivesWayToTheNext` in `agent/internal/static`.
