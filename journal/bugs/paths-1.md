# paths-1, paths-2, paths-4, paths-12, hosts-9 and hosts-13: ordinary UDP calls had no direction

**Found by** testers, under those ids.

**Showed.** A server on a port over 32767 never failed (paths-1), and a port that was published there hid its callers (paths-2, hosts-13). Counts were short for a client with a wide port range, after a flush of conntrack (paths-4), and after a pause of over 30 s (hosts-9). An untracked server was a possible caller of its clients (paths-12).

**Cause.** A datagram had a direction only if conntrack had its entry and the ports agreed with that.

**Fix.** The probe weighs conntrack, the ports and the calls that it remembers. A datagram is undirected only where they say nothing or cancel out. If it fails, it also gives a failed witness. No flow of another window accounts for an undirected record. [The design](../probe-checks.md) has what else was tried.

**Cost.** A server that speaks first after all three have forgotten is taken for the client.

**Test.** `TestDatagramsDirection`, `TestDatagramsCountWhateverTheirPorts` and `TestUndirectedDatagramThatFailsIsAFailedPossibleCall`.

**What stays of paths-4 and hosts-13.** A flow or a translated witness still drops an undirected flow between the same services in its own window. A probe that sends both for one pair of addresses
gives `probe_blind`, as `TestUndirectedFlowThatAnotherRecordDropsHasANotice` shows.

**Tried.** Letting no flow drop an undirected one in a shard. History keeps only the unmatched rows, so after an upgrade the windows that 0.5.0 had stored differed from their recomputation, in 28 rows of its fixture.
