# senders-8: Zeek's `S0` was a good call unless the protocol was spelled `tcp`

**Found by** a tester, as senders-8.

**Showed.** Rows with no protocol, or with 6, were final as good.

**Cause.** Anything but `tcp` was taken for UDP.

**Fix.** 6 is TCP, and `S0` with no protocol is refused.

**Cost.** Such files need the column.

**Test.** `TestNoReplyIsAFailureByItsProtocol` in `internal/tools/records`, which fails without the fix.
