# routes-1: a gateway's route that was edited unseen was taken for its past one

**Found by** a run of random gateways under kills of the source, while other fixes were checked.

**Showed.** While the source was stopped, a gateway pod started with another route than the service had, took calls, and was edited to the usual one. Its calls were final as calls to the usual backend, with no notice.

**Cause.** A new pod's routes were taken to hold from its start.

**Fix.** If `managedFields` show that the annotation was written after the pod may have begun, the service has no route from then until the pod is seen.

**Then.** The same now holds for a pod that was already known, for the time that the source was not watching.

**Cost.** Those calls are unresolved. An edit is still missed if it is undone between two snapshots of a source that is watching, or if `managedFields` have been cleared.

**Test.** `TestRouteThatWasEditedUnseenSaysNothingOfThePodsPast` in `agent/internal/kube`. Also `TestRouteThatWasEditedAndPutBackUnseenIsNotKnownForThatTime` in `agent/internal/ledger`.

**Later.** [Claims](../agent-claims.md) replaced this fix, and closed what it had left.
