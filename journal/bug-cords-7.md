# cords-7

**Found by** a tester, as cords-7. It is open, and no fix has been tried.

**Showed.** Two ports' ended outages between two gateways share one row, with the later one's times (wrong answer).

**Cause,** by reading. `narrowed` in `internal/query/ports.go` puts all routes that failed earlier in one row.

**Test.** Its script in `test/known`, which is expected to fail.
