# porters-6: a name of over 500 bytes had no callers from other regions

**Found by** a tester, as porters-6.

**Showed.** Their calls went to `(unattributed)`.

**Cause.** A copy's name has its region's before it, and had to fit 512 bytes too.

**Fix.** From cluster version 9 on, that prefix does not count in a claim.

**Test.** `TestTheNamesOfCopiesAreReservedAndLeaveRoomForAnyService` in `test/e2e`.
