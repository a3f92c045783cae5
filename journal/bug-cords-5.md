# cords-5

**Found by** a tester, as cords-5. It is open, and no fix has been tried.

**Showed.** A dead service behind a gateway looks healthy once callers with over two thirds of its calls have given up (a missed page, with no warning).

**Cause,** by reading. `isNeeded` in `internal/query/unrelayed.go` wants the callers that go on to have had a third of the calls.

**Test.** Its script in `test/known`, which is expected to fail.
