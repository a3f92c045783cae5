# buoys-3: setting `--cluster` can still stop finality

**Found by** a tester, as buoys-3.

**Showed.** The map waited for probes under their old names, though all were running.

**Cause.** Until it restarts, the lease source announces probes under their former names. A probe ends that name only as it first starts under the new one, and only if it knows it. That misses a node that joins, a second restart, and an upgrade from 0.5.0.

**Fix.** A lease source whose `--cluster` has changed withdraws the former name of each probe's pod, as it announces the new one.

**Rejected,** by reading. Having every probe with `--cluster` end its plain name: in fleets whose ranges overlap, that may be another machine's live source.

**Cost.** Announcements have one more field, which no earlier release wrote. A name is not withdrawn if its node has no probe's pod just then, or if the source's directory is lost.

**Test.** `TestWithdrawalEndsOnlyTheWaitForTheRunsThatItNames` and `TestSourceWithANewClusterWithdrawsItsProbesFormerNames`. The tester's script passed once in each of its three cases.
