# laps-6: a dropped FIN hides a connection's outage

**Found by** a tester, as laps-6. It is open, no fix was tried, and so there is no cost.

**Cause.** Any FIN counts as closing the connection.

**Left to try.** Count only one that was delivered, without failing a close whose peer has gone.

**Test.** Its script in `test/known`, which is expected to fail.
