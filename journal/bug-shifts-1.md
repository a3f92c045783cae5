# shifts-1: an empty cluster gives a lost tenant's spooled calls to a range

**Found by** a tester, as shifts-1.

**Showed.** A cluster was replaced by an empty one. A job that had ended before its source listed had its calls given to a range, with no notice.

**Cause.** Only a restore puts ranges in doubt.

**Open.** No fix was tried. An empty cluster does not know when the lost time began, and an agent's opening does not say that it was at another.
