# crates-9: a `Lost` during a cut did not outlast a restart

**Found by** a tester of [the fix of tides-5](tides-5.md), as crates-9.

**Showed.** A probe with inferred progress missed 33 s, said so during a cut, and restarted. Those windows were final with no notice.

**Cause.** A heartbeat in flight had the loss, so no spooled batch did. The later batches then hid the time from the notice on the gap between two runs. A spell of `SetBlind` was lost in the same way.

**Fix.** While no progress is stated, the next batch repeats any loss that the cluster has not acknowledged. If there is no next batch, the gap's notice covers it.

**Rejected,** by reading. Spooling an empty batch at each `Lost` would mark 100 s more on a healthy cluster, and take a `Spread` name's turn.

**Cost.** A loss may be reported twice. A notice keeps the greatest count and not the sum, so that only widens it to the batch's arrival.

**Test.** `TestNoBatchIsSpooledPastALossThatOnlyAHeartbeatHas` in `client`, which fails without the fix.
