# tides-10: `Resumes` passed for a promise to replay what a restore had lost

**Found by** a tester, as tides-10.

**Showed.** A program listed at the backup's progress, and a range got a lost tenant's calls.

**Cause.** The client withheld that time only without `Resumes`, which promises only the events that were not acknowledged.

**Fix.** It always withholds it.

**Cost.** A `LeaseSource` can't promise a replay. `SendLeases` can.

**Test.** `TestAProgramThatResumesPromisesNoReplayOfWhatWasAcknowledged` in `internal/leases/control`.
