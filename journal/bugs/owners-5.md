# owners-5: a probe that was only cut off was retired as gone

**Found by** a tester, as owners-5.

**Showed.** A site was cut off, and the operator retired its lease source, as the runbook says. About 25 s later the cluster retired the site's probe too. Its windows became final and empty with no notice, and its backlog went to the late ledger. A rival claim on the machine's address did the same.

**Cause.** `hasDeparted` took any change of the address's owner for the end of the machine, and went by leases that had not settled.

**Fix.** The early retirement is deleted. The tester's suggestion was to count only a real release or a later acquire. That is not sure either: Kubernetes deletes the Node of a machine that is only unreachable, and its probe comes back with a spool. No lease can show that a probe has nothing left to send.

**Cost.** A machine that vanishes without ending its probe holds finality for `silence`, 5 minutes, where it was about 25 s. Its windows then get `sources_silent`. `sources retire` ends the wait sooner.

**Test.** `TestAnUnheardProbeIsAwaitedWhateverComesOfItsLease` in `test/finality`. It replaces the test that asked for the retirement, and fails on 0.4.0 with three probes retired. The agent's `TestAnswersNamePodsAndFollowReadinessAndADeletedNode` now asks that the probe of a deleted Node is still awaited.
