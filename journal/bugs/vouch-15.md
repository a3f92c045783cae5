# vouch-15: a returning agent of 0.4.0 lost its routes

**Found by** a tester, as vouch-15, in checking the fix of backup-2.

**Showed.** A 0.4.0 agent that was retired at the backup loses its routes when it returns (unresolved, with no notice). The script needs that agent in `LEASEMAP_AGENT_OLD`.

**Cause.** It lists twice, and dates its routes earlier the second time. The first listing's route had ended the second's, and was itself withdrawn as left out.

**Fix.** A listing spares a route that it leaves out, if that only says again what the listing says of its time. [feeds-23](feeds-23.md) has the same rule for leases. The first try searched the port's events for each route, which `TestNoRequestCostsTheSquareOfItsEvents` caught.

**Cost.** None.

**Test.** `TestListingSparesARenewalOfTheRouteThatItLists` in `internal/leases/lease`.
