# strays-2: a job that never reported an address gave its calls to the next tenant

**Found by** a tester, on a real API server.

**Showed.** The only status of a short job had dates and no address. Its calls went to the pod that started there in the same second.

**Cause.** Only a pod with no dated end was a stray.

**Fix.** A finished pod that has run, with no address and no listed tenancy, is a stray for its runs.

**Cost.** Pods of other services lose a first second that falls in those runs.

**Test.** `TestJobThatNeverReportsAnAddressMayHaveHadANewPodsFirstSecond` in `agent/internal/kube`.
