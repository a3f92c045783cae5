# gaps-5: an overtaken acquire still held after a restore

**Found by** a tester, as gaps-5 and gaps-6, in the fix of [audit-1](audit-1.md).

**Showed.** It did if `List` stated no new progress, or if the acquire had an `end`.

**Cause.** Such a listing promises a replay, which the program did not mean. Terms were never unconfirmed.

**Fix.** The client then states no progress, unless it has `Resumes`. A term that outlasts the restore is unconfirmed too.

**Cost.** Ranges own none of the lost time for such a program.

**Test.** `TestAProgramPromisesNoReplayByAnUnchangedTime` in `internal/leases/control`.
