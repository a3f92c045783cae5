# quays-1: senders left a healthy cluster for a second one at their seeds

**Found by** a tester, as quays-1 and quays-1b. Release 0.5.0 has it too.

**Showed.** All three founders had been replaced, and later started empty with `--create`. Lease sources moved to their new cluster within seconds, and probes did when a real node restarted. 1,640 acknowledged flows were only there.

**Cause.** The guard of [twins-14](twins-14.md) held only for a seed that was spelled as a present member's address, and not during an election.

**Fix.** A client names its cluster to every address, for 30 s after a member last answered while every flow log had a leader, unless all members have failed since. Both of the tester's scripts then passed, once each.

The time limit is for members that never visibly fail, such as the strays of a lost cluster, or a proxy that answers for a dead node. Without it they would keep a client from a restored cluster for good.

**Cost.** In those cases a client follows a restore up to 30 s later. Running senders no longer move when their seeds' names are pointed at a new cluster while the old one works.

**Left.** A sender that starts afterwards, or has `OnlyNodes`, knows only its seeds. That is twins-14.

**Test.** `TestASeedLeadsToAnotherClusterOnlyOnceTheKnownOneHasStoppedWorking` in `client`.
