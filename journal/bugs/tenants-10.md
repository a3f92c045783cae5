# tenants-10: a claim that a job left out stayed sure with no notice

**Found by** a tester, as tenants-10.

**Showed.** A job ended, windows settled, and its next listing left out a claim. Its tenant stayed their final caller, with no notice.

**Cause.** The revisions that end what a listing leaves out were never judged.

**Fix.** They are judged as a retirement's are. A claim that ends in settled time is left as it is, since it need not be listed. By reading, the listing of a source of events had the same gap, and gets the same notice. The events that a first epoch ends get none, since its claims mostly say the same.

**Cost.** A job that leaves out an open claim marks the windows since its last run.

**Test.** `TestWhatAJobLeavesOutIsTooLateUnlessItEndedInSettledTime` and `TestTheEventsThatAnEndedJobLeavesOutAreTooLate` in `internal/leases/control`.
