# lamps-3: a job that ended as planned paged for an hour

**Found by** a tester, as lamps-3.

**Showed.** A stale caller of another service dialled the job's old address for 20 s.

**Cause.** The fix of [bugles-19](bugles-19.md).

**Fix.** That was undone, since every reused address can give this.

**Test.** `TestCallsToReleasedAddressesCountOnlyForKnownCallersThatNoLongerGetThrough` in `internal/outage`, and the script of lamps-3 in `test/known/fixed.txt`.
