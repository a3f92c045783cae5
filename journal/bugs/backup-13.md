# backup-13: at a new cluster, the first probes to arrive closed the windows of the others' spools

**Found by** a tester, as backup-13.

**Showed.** 12 probes lost their cluster for 50 s, and an empty one replaced it. Two reached it 10 s after the rest, and their spooled flows were late.

**Cause.** Only a restored cluster began with a pause.

**Fix.** Until a cluster has closed a window, a log reports a pause of `outage-pause` if it has an active run that began over `close-delay` before the log did, has a right clock, and lacks its `seq` 1. The runbook says how to hold the windows for longer.

**Rejected.** A pause for any run whose first `seq` to arrive is over 1. Batches come in any order, so every replay could have set it off.

**Cost.** Such a cluster's first window is final after 5 minutes. If the first probes to arrive show no sign of an earlier cluster, as when they were all restarted with empty spools, there is no pause, and only the runbook's step helps.

**Why the rest stays.** [holds-12](holds-12.md) added every sign that a batch can give. Where there is none, the cluster has had exactly the requests that a first cluster would have, and that one must make windows final. A pause at every founding would cost each new cluster 5 minutes, and still fail a probe that is away for longer. A lease agent gives one more sign, by naming the old cluster. A pause on that was tried and taken back: it kept every new cluster that an agent is pointed at from its first final window for 5 minutes, which failed backup-5's script, and it does nothing where no sender names a cluster. Refusing the spooled batch is no better, since its windows never open again, and `late` at least keeps it.

**Test.** `TestANewClusterPausesForTheFleetOfOneThatItReplaces` in `internal/ingest/flowlog`.

**Since 0.5.0** [senders can be announced](../announced-senders.md), and windows then wait for them. One that is neither heard nor announced remains a limit.
