# tapes-5: a later claim of a node port changed final windows

**Found by** a tester, as tapes-5. It came with the fix of pods-1, and no release has it.

**Showed.** A fleet claimed a node port's route long after calls to it had failed. A node that had been away then had 100 failed calls in final windows where the others had none.

**Cause.** Whose a machine or a route is went by all who had ever claimed it.

**Fix.** It goes by the claims that may stand in the window, and so does `recompute`.

**Cost.** Machines share the search for their targets only if their fleets are equal all through the range; that was not measured. By reading, an hour that is kept only whole has all fleets' node ports for a machine that came or went in it.

**Test.** `TestAWindowsFleetsAreThoseOfTheClaimsThatMayStandInIt` in `internal/leases/lease`.
