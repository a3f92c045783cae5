# pods-16: in an outage, a restart could lose a node port's route until the pods returned

**Found by** a tester, as pods-16.

**Showed.** A Service with no pods was annotated while the source restarted. Calls that were rejected at its node port were no longer listed for it.

**Cause.** An edit that was not watched ends a front's routes. One with no pods only keeps what is on record, so nothing began them again.

**Fix.** A front that goes on with its owner goes on with the backends that it had.

**Cost.** None. The stop itself still has no route.

**Test.** `TestNodePortOfAServiceWithNoPodsOutlastsAnEditInAStop` in `agent/internal/kube`.
