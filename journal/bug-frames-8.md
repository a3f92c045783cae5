# frames-8: flooded frames double the calls to a guest that has moved away

**Found by** a tester, as frames-8.

**Showed.** 20 datagrams were final as 40, from 5 to 10 minutes after the move.

**Cause.** A station is remembered for 10 minutes, so that calls to a guest that has gone still count as failed.

**Fix.** None, and none was tried. The old host can't tell a guest that has moved and is silent from one that is gone.

**Cost.** None.

**Test.** Its script in `test/known`, which is expected to fail.
