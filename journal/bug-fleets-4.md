# fleets-4: the wait for a late probe spreads one missed call's notices over every window of the wait

**Found by** a tester, as fleets-4.

**Showed.** Three calls in one window, from a machine with no probe, marked all 9 windows that leases had held. Before the fix of old-11 it was the first 4.

**Cause.** By reading, the loss and the blindness cover the whole jump of progress when the wait ends.

**Fix.** None, and none was tried. The fix of old-11 stays, since that bug marked most of a healthy fleet, and here calls really are missed.

**Cost.** None.

**Test.** Its script in `test/known`, which is expected to fail.
