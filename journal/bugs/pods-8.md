# pods-8: an orphaned pod was renamed at a new address

**Found by** a tester, as pods-8.

**Showed.** A pod whose StatefulSet had been deleted with `--cascade=orphan` got a new sandbox, and `default/db` became `default/db-0`.

**Cause.** Its name was looked up only at its present addresses.

**Fix.** It is looked up by workload, and kept in the summary while the pod is listed, as a reboot may outlast its tenancy. A reading found that a fallback name counted as sure once it was on record, and split the pod's Service. It no longer does.

**Cost.** A round in which such a pod is first seen indexes all tenancies.

**Test.** `TestOrphanKeepsItsNameAtANewAddress` and `TestFallbackNameDoesNotSplitAService`. Each fails without the fix.
