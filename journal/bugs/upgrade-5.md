# upgrade-5: nodes replace believed a removed node

**Found by** a tester, as upgrade-5.

**Showed.** With a removed node first in `--to`, the command waited for good for a node that had joined.

**Cause.** It took the first status, which listed the members as they once were.

**Fix.** A status with no leader for the roster is passed over for that of another node in `--to`.

**Cost.** None.

**Test.** `TestADrainDoesNotBelieveANodeThatIsOutOfTouch` in `cmd/leasemap`. Without the fix, a node that has copies is said to have none.
