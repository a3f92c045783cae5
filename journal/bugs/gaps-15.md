# gaps-15: after one retirement, a program with `Resumes` had to list at every start

**Found by** a tester, as gaps-15, in the fix of [gaps-4](gaps-4.md).

**Showed.** The source was retired, listed, and restarted with `Resumes`. `MustList` was true again, and its progress counted for nothing until it listed.

**Cause.** A new process could not know that its predecessor had answered the retirement.

**Fix.** The cluster records that, and answers have `retirement_listed`.

**Cost.** One field in an answer and in the state.

**Test.** `TestAProgramThatResumesAnswersEachRetirementOnce` in `internal/leases/control`.
