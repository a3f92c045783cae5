# porters-4: names that begin with `region:` were taken

**Found by** a tester, as porters-4.

**Showed.** Calls to such a service went to another region's.

**Cause.** Nothing refused them.

**Fix.** A region refuses them as a source, a service or a backend. A cluster that is no region takes them as before.

**Test.** `TestTheNamesOfCopiesAreReservedAndLeaveRoomForAnyService` in `test/e2e`.
