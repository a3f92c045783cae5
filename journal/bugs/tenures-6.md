# tenures-6: a pod that started and was relabelled in a stop had its new version from its start

**Found by** a tester, as tenures-6.

**Showed.** `whois` gave version 2 five seconds before the label was given.

**Cause.** A new tenancy had its present labels for all its time.

**Fix.** The source dates a pod's version as it does its service, and a new tenancy has none before then.

**Test.** `TestPodThatWasRelabelledBeforeASnapshotHadItHasNoVersionUntilThen` in `agent/internal/kube`, and `test/known/deeds/relabelled-in-stop.py`.
