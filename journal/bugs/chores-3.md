# chores-3: `sources declare` and `retire` fail in a healthy cluster while the probe's slot moves (other broken promise; small)

**Found by** a tester, as chores-3. The account is the tester's; "before" means 5e27ad3.

**Promise.** R5: a healthy cluster refuses nothing; docs/api.md: after 429, send it again, and an order with a ticket may be sent again. Plain use: an order about a flow source in the moment that its slot moves, as after adding a node. The command fails loudly and changes nothing, and a new command works.

**Steps.** Declare and retire probes in a loop, and add a node. **Expected** every command succeeds. **Got** exit 1, "no node could answer: overloaded: source ... is moving to another log; try again", from all three nodes, for 1 to 3 commands in each growth. It showed in 4 of 4 runs. With no node added (`CONTROL=1`), 0 of 8,945 failed.

**Cause.** `changeSource` (`internal/ingest/flowlog/state.go`) gives 429 for a slot that it does not own. `once.Book.Once` records that as the ticket's outcome, and the ticket names the old log, so by the code no repeat with that ticket can succeed. `Client.ChangeSource` (`client/orders.go`) takes no new ticket. Fix to try: take a new one after that refusal, which shows that the order was not carried out.

**Script.** `order-fails-as-slots-move.py`

**Fix.** None was made. A new ticket after any 429 could carry the order out twice, since a copy may wait at a slow node, and no field tells this refusal from the others.

**Test.** Its script in `test/known`.

**Fixed in 0.5.1**, from the work that was set aside. That refusal has `ticket_spent`, and the Go client then takes a new ticket. It cost a field in refusals. The test is `TestAnOrderGetsANewTicketOnlyOnceItsLastIsSpent` in `client`.
