# spools-14: over HTTP a narrow link was filled with retries

**Found by** a tester, as spools-14.

**Showed.** Nothing was stored in two minutes, on links with three times the room that the load needed.

**Cause.** A node refuses a body that comes too slowly. The probe shared the link among eight, and a lease request never shrank.

**Fix.** After a slow failure a sender's large bodies take turns, until one succeeds quickly. Lease and claim requests are halved after a slow failure, and doubled after a quick success.

**Cost.** After a failover, one large batch goes alone.

**Test.** `TestLargeBodiesTakeTurnsAfterOneHasFailedSlowly` and `TestLeaseRequestsShrinkWhileTheyFailSlowly` in `client`.
