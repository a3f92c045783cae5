# probe-20: starting and stopping a probe dropped packets that waited in NFQUEUE

**Found by** a tester, as probe-20.

**Showed.** A firewall judged packets through NFQUEUE, and lost 16 of 20,000 while a probe started and stopped five times.

**Cause.** The kernel drops all of a namespace's queued packets whenever any hook is removed, since they hold a place in the list of hooks. Deleting the probe's tables removes its hooks.

**Fix.** If a program has a queue when the probe starts, the probe's tables get no owner. It then ends by deleting their rules and sets, and leaves the hooks, which the next run fills again. Once there is no queue, a run deletes them.

**Not fixed.** A queue that is bound after the probe has started still loses what waits in it when that run ends. The kernel removes an owned table with its socket, and an owner can't be taken off. Tables that never have an owner would leave a killed probe's rules on every machine.

**Cost.** On a machine with a queue, empty hooks stay after the probe, a killed probe's rules stay until its next start, and `nft flush ruleset` costs up to a second of calls, with a notice.

**Test.** `TestPacketsWaitOnInAQueueWhileProbesComeAndGo`.

**Still open.** The scene `busy-queue` of `test/known/lanes/limits.py` shows a queue that is bound later and never empty. Changing a live table's flags was tried, on Linux 7.3: the kernel refuses both to take its owner off and to make it persist, with `EOPNOTSUPP`.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.
