# backup-11: a paused node carried out an old order

**Found by** two testers, as backup-11, history-4 and history-5.

**Showed.** `settings set retention 2h --yes` went round a paused node and succeeded. The operator set 90d again. The node woke, applied its copy, and history was deleted. `sources declare`, `sources retire` and `nodes drain` did the same.

**Cause.** The client sends a slow request to the next node too. Nothing told a log that two entries were one order, and the setting's `From` was read by the node, at the later time.

**Fix.** An order takes two steps. An entry that changes nothing gives a ticket, named by its index in the log that will apply the order. Control, each flow log and the roster keep their last 128 orders (`internal/base/once`). A copy gets the first one's outcome, refusals included. An order is refused if another on its subject came after its ticket, if its source has come back or ended since, or after 30 s. At-most-once rests on indexes alone, so a clock that is set back can't undo it.

A request without a ticket, as from curl or an earlier client, gets one from its node. The node then refuses it if its sender has gone or the node has just stalled. `override` has only that guard, since its node can reach no log.

Rejected: comparing values, since a setting may be changed and changed back. A random id alone lets through an order whose only copy is the late one.

**Cost.** One more round trip and log entry for each order. A node refuses orders without tickets for up to a minute after a pause. This release's commands can't give orders to an earlier release's cluster. A request without a ticket that is delayed in the network, on a connection that stays open, is still taken for a new order.

**That lost history,** as a tester showed on 0.5.0: a proxy held a request for 2d until after an order for 90d, and eight days were deleted. Such a request can't be told from a new order.
So since 0.5.1 one that would delete history is refused without its sender's own ticket. That breaks a `curl` command with `"yes": true` and no ticket. Refusing every order without a ticket was rejected, since the others can be undone by the next order.
A delayed lower value that deletes nothing yet still takes effect, and its sender is told the value that it replaced. No node can do better while it takes such orders: "2d, then 90d" with the first delayed, and "90d, then 2d", bring it the same bytes at the same times.

**Test.** `TestALateCopyOfAnOrderChangesNothing` in `test/e2e` delivers each kind of order again, and `TestAnOrderWithoutATicketDeletesNoHistory` there has the request without one. Also `internal/base/once`, and `TestANodeThatWasPausedTakesOnlyOrdersWithTickets` in `httpapi`.
