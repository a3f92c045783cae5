# disks-1: on full disks, the lease agent that returned was refused

**Found by** a tester, as disks-1 and disks-2, and a reading of the code, as its first two leads.

**Showed.** Nothing settled after an agent came back, if another had sent claims for 90 s meanwhile (disks-1), if it had a new probe to announce (disks-2), or if its backlog was over about 142,500 claims.

**Cause.** Agents send claims, probes and progress in separate requests. One allowance for events with no progress was shared by all sources, and a request with only probes was taken for a repeat that could be refused.

**Fix.** Control's log [takes no room for good](../log-room.md), so a request with no records is always taken. The sources that settling waits for have a budget that nobody else spends, and that an agent's 200,000 revisions fit in. Openings and listings are always taken.

**Cost.** A full cluster goes on writing its control log, within a few small segments. A source that has sent over 40 MiB of news with no progress is still refused until it lists again, states progress in the same request, or is retired, or a disk is grown.

**Test.** `TestAnAgentsReturnSettlesAStarvingCluster` in `internal/leases/control`.

That refusal has a script in `test/known`, which is expected to fail. Some bound must stay, since the news is in every snapshot, and the disks are full.
