# old-8: at the full load, one slow node delayed new edges by up to 130 s

**Found by** a reading of the manual, as old-8.

**Showed.** On three 4-core VMs with TLS, under release 0.3.0's rule for slow nodes. [Six runs on one machine](../earlier-figures.md#on-one-machine) at 85262fb were all exact, and five met the limits. With `cpu-25`, new edges took up to 12.6 s and 679 batches were refused.

**Cause.** A node that stands still for 75 ms in each 100 keeps its writes, round trips and timers under half a second, so it kept its leads.

**Fix.** [A node measures how long it is kept from its cores](../starved-nodes.md). That was measured on the work that was set aside, and not on this release, so the bug stays listed.

**Cost.** A goroutine that wakes 100 times a second.

**Test.** `TestANodeThatIsKeptFromItsCoresLeadsNothingUntilThatEnds` in `internal/cluster/replica`, and `leasemap bench --fault cpu-25` at the full load, which exits with 1 when it misses the limits.
