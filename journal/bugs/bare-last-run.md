# A last run that was reported with no address got the address of the run before

**Found by** a reading.

**Showed.** A pod restarted, and its next status was the final one, with no address. Its old address was its own until that run's end, though a new sandbox may have given it another.

**Cause.** A final status with no address was taken to be of the address on record.

**Fix.** That holds only if no container has restarted since the address was last reported. Otherwise the pod has left it, and the time after its last known run there goes to nobody.

**Cost.** Such a run is unattributed even if it did keep the address.

**Test.** `TestLastRunThatIsReportedWithNoAddressIsNotTakenToHaveHadTheOneBefore` in `agent/internal/kube`.
