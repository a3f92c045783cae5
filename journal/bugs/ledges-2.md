# ledges-2: a service that was dead from its first call at a reused address did not page

**Found by** a tester, as ledges-2, before the change was released.

**Showed.** Behind nginx's stock error page only the gateway paged, and the service had no edge.

**Cause.** Its lines name no upstream, and took the previous tenant's last answer, though that was at another port. So the join saw a change of hands.

**Fix.** Such a line goes by the last answer at its address and port.

**What stays.** If the two tenants have one port, and the first answered there, the gateway pages in the service's place for up to an hour. The lines are those of [couriers-3](couriers-3.md), where the first tenant was meant. To undo that fix would give those errors a wrong owner, which is worse.

**Test.** `TestOnlyABackendsOwnReplyIsItsAnswerAndTheLatestStands`.
