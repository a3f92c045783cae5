# N-1: two pods of one workload were two services in a Hubble capture

**Found by** a tester, as N-1.

**Showed.** Only one pod's events named the workload, and the other was named after its own name.

**Cause.** The first one's name did not look generated, so it was nobody's sibling.

**Fix.** A pod whose name begins with its workload's is a sibling of those that differ only in the last part.

**Test.** `TestAddressesAreNamedAlikeWhicheverNodeReports`.
