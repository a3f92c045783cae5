# borders-4: retiring a copy's source left wrong final edges

**Found by** a tester, as borders-4.

**Showed.** After `sources retire region:west` in a cut, the time up to the healing was final with the wrong callee and no notice.

**Cause.** The copy came back by itself, and listed only from the fixed time.

**Fix.** A node refuses to retire or declare such a source, and names `regions retire`. A node of 0.6.0 still takes the order.

**Test.** `TestTheNamesOfCopiesAreReservedAndLeaveRoomForAnyService` in `test/e2e`.
