# kube-10: a killed source vouched for doubtful owners

**Found by** a tester, as kube-10.

**Showed.** A job's calls went to a pod on a dead node, and a Service that was switched and switched back kept its owner.

**Cause.** Two equal snapshots were taken to prove the time between them.

**Fix.** After a new list, a pod on an unreachable node begins anew. So does a Service whose version has changed, also after 10 s without a snapshot.

**Cost.** That time is unattributed, even if the Service's change was only an annotation.

**Test.** `TestUnwatchedTimeGoesToNoOwnerThatMayHaveChanged` in `agent/internal/kube`, which the code without the fix does not pass.
