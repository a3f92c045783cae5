# old-7: 20,000 TLS probes were never connected to nodes that are short of CPU

**Found by** a reading of [the journal](../credit.md#a-standby-stream), as old-7.

**Showed.** It did not show again. Three nodes with TLS and `GOMAXPROCS=2` each had a CPU quota in a cgroup, and `leasemap bench --to` started all its probes at once. A probe counts once `/v1/sources` lists it. The machine was shared, with a load of 45 to 230 on 32 cores. The times include 10 s before the first flow, but for the first row's.

| Build | Probes | Flows a second | Cores a node | Probes that had delivered |
|---|---|---|---|---|
| f03f3f1 | 8,000 | 8,000 | 0.2 | All after 67 s |
| f03f3f1 | 20,000 | 5M | 0.5 | 19,987 and rising when the run was ended, after 113 s |
| f03f3f1 | 20,000 | 5M | 0.5 | 19,799 after 114 s, and all after 159 s |
| 0.4.0 | 20,000 | 5M | 0.5 | 19,805 and rising when the run was ended, after 118 s |

**Cause.** A node turns away a handshake that has waited 1.5 s for its turn, and serves the others, so the fleet gets in at about 200 probes a second. The run that reported the bug did not record how long it waited, and may have ended sooner than these.

**Fix.** None. Such nodes have about half of the CPU that this load needs, so they also refuse batches, which the probes keep. The manual gives the time.

**Test.** None.
