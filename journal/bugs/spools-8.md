# spools-8: refused batches took the place of a quiet probe's heartbeats

**Found by** a tester, as spools-8.

**Showed.** After one flow from the future its progress stood still, and with it all finality.

**Cause.** Each attempt at a batch put off the next heartbeat.

**Fix.** One that is refused does not.

**Cost.** None.

**Test.** `TestARefusedBatchTakesNoHeartbeatsPlace` in `client`.
