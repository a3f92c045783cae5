# kube-24: a pod that moved to a former tenant's address had no lease

**Found by** a tester, as kube-24.

**Showed.** Under Multus, the pod stayed unattributed while it ran.

**Cause.** A finished pod ended the presumed tenancy, and the status that confirmed the address began no new one.

**Fix.** An ended presumed tenancy begins anew when the address is assigned.

**Cost.** None.

**Test.** `TestStatusConfirmsAnAddressThatAFormerTenantShows` in `agent/internal/kube`, which the code without the fix does not pass.
