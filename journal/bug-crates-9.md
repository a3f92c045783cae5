# crates-9: a `Lost` during a cut does not outlast a restart

**Found by** a tester of [the fix of tides-5](bug-tides-5.md), as crates-9. It is open, no fix was tried, and so there is no cost.

**Showed.** A probe with inferred progress missed 33 s, said so during a cut, and restarted. Those windows were final with no notice.

**Cause.** A heartbeat in flight has the loss, so no spooled batch does. A clean stop spools it under the last `seq`, which marks only 100 s back.

**Left to try.** With a spool, report a loss in a spooled batch at once.

**Test.** Its script in `test/known` is expected to fail.
