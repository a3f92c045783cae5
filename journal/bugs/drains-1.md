# drains-1: setting the witness's clock right ended its doubt

**Found by** a tester, as drains-1. The last fix of [moves-5](moves-5.md) caused it, and it was in no release.

**Showed.** One clock of three was 100 s fast, and the others lost 70 s. Once the first was set right, answers that were 71 s old passed for fresh.

**Cause.** A node took the loss for made good when its clock led by no more than its usual skew, which it kept though that clock was set.

**Fix.** Setting its clock back lowers that skew, and its ticks must bear out the recovery too. A doubt from before a restart ends only when the clocks are level, since the skew that the node then finds was never a sound one.

**Cost.** None.

**Test.** `TestNothingButTheClustersClockOrALevelOneEndsADoubt` in `internal/cluster/clock`, on generated histories.
