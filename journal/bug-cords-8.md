# cords-8

**Found by** a tester, as cords-8. It is open, and no fix has been tried.

**Showed.** `callees` marks a healthy edge as hit if its caller also uses a failing port of that relay (wrong answer).

**Cause,** by reading. `victims.of` in `internal/tools/report` matches by relay and caller, since the row does not name its routes.

**Test.** Its script in `test/known`, which is expected to fail.
