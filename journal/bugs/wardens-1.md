# wardens-1 and wardens-2: orders as 0.6.0's manual gives them were refused

**Found by** a tester, as wardens-1 and wardens-2, before the change was released.

**Showed.** Every `curl` command that changed a setting, a source or a node got 400, from the first upgraded node on. Python's `urllib` got a 307 that it does not follow. With credentials, 0.6.0's own `leasemap regions` failed too.

**Cause.** The fix of [backup-11](backup-11.md) answered each order without a ticket with a ticket, and carried out none.

**Fix.** That is undone. The new bug took plain use, and broke a promise that the next release takes all of 0.6.0's requests. The old one takes a client that sends no ticket, gives up, and sends the opposite order while the network holds the first.

**Cost.** backup-11 is open again. The commands and the Go client are not affected, since they take a ticket.

**Test.** `TestAnOrderWithoutATicketIsOneOfItsOwn` in `internal/serve/httpapi`.
