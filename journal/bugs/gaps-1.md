# gaps-1: after a restart, `List` kept what an earlier `Send` had

**Found by** a tester, as gaps-1, in the fix of [spools-3](spools-3.md).

**Showed.** A lease ended between the two calls, and kept its address.

**Cause.** The cluster took all since `fresh` for the listing.

**Fix.** The client then begins the listing anew.

**Cost.** One more request.

**Test.** `TestAfterARestartNoSendIsPartOfTheList` in `internal/leases/control`.
