# wharfs-11: the upgrade from 0.5.0 ends the `unready` of a service that has no pods and no Service

**Found by** a tester, as wharfs-11.

**Showed.** Answers had `unready_since` before the source's upgrade, and not after it.

**Cause.** A directory of 0.5.0 has no record of a service that has vanished, so the first listing leaves it out.

**Fix.** None was tried. The source would have to read the map's words on readiness, since each later listing would leave it out too.

**Cost.** None.

**Test.** `test/known/pods/left-open.py vanished`, which is expected to fail.
