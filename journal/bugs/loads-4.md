# loads-4: rows that two exports shared counted twice if they named an observer

**Found by** a tester, as loads-4.

**Showed.** 30 calls were final as 40.

**Cause.** The comparison of files kept only a connection's last observer, which was the same in both.

**Fix.** It also keeps that a file has several. Comparing witnesses with flows in the check for equal rows was not needed then.

**Cost.** None.

**Test.** `TestTheRowsAtACutThatTwoExportsShareAreRefused` in `internal/tools/records`.
