# bells-5: a radius with only possible callers was a clean all-clear

**Found by** a tester of the fix for [sirens-5](sirens-5.md), which made it more common.

**Showed.** A proxy's only caller used a port with no route. `blast` said "No callers in this range", and exited with 0.

**Cause.** Only the list of callers warned if all were possible.

**Fix.** A radius gives the same warning, which asks for the route. The caller stays possible, for the reason in that file.

**Cost.** `blast` exits with 3 for such a service, as `callers` does behind a gateway with no route.

**Test.** `TestARadiusWhoseCallersAreOnlyPossibleIsNoAllClear` in `test/e2e`, which fails without the fix.
