# clients-9: a refused batch swallowed `Probe.Lost`

**Found by** a tester, as clients-9.

**Showed.** After `Lost`, a batch that was older than history was refused, and the windows were final with no notice.

**Cause.** The count went on the next batch, even one of strays, and nothing took it back.

**Fix.** It goes on the main batch. If that is refused for good, damaged or dropped, its count is reported by another request.

**Cost.** A refused batch that stays in a spool reports its loss again at each restart.

**Test.** `TestALossOutlivesTheRefusalOfItsBatch` in `client`. Without the fix, 10 flows are reported in place of 15.

`zones/senders.py refused-loss` in `test/known` shows the cost, and is expected to fail.
