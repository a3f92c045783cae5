# vaults-2: beside a drained node whose machine is off, a probe that never starts holds finality for an hour

**Found by** a tester, as vaults-2. It is open, and is what [groups-4](groups-4.md)'s fix left.

**Showed.** With `silence` at 10 s, an announced probe that never started still held all windows after 100 s.

**Cause.** An announced probe may be at any node that can't be reached. A drained node still serves clients.

**Why it stays.** Two histories bring the cluster the same silence. In one the machine is off, and the probe never started. In the other the machine is cut off, and its node is refusing that probe. Passing the probe over would make its flows late in the second. No window is final meanwhile, so answers claim neither. `leasemap nodes remove` records which it is.

**Cost.** None, since nothing was changed.

**Test.** Its script in `test/known`, which is expected to fail.
