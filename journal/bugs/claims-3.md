# claims-3: a restart of the Kubernetes source gives a machine's calls to a pod on a dead node

**Found by** a tester, as claims-3.

**Showed.** B1, B9; the changelog's "A dead node, or a pod on one, no longer ends the lease of a machine". The source is stopped, any pod is made, and it starts. Expected unattributed (two claims), as before the restart; got `web -> default/job`, no notice.

**Cause.** After a new list the unreachable pod was admitted again. Its new acquire ended the line's lease, and the address was not vacant.

**Fix.** The map's answer now has `rivals`: the leases that other sources hold at the addresses that were asked about. Once an unreachable holder has one, that is saved, and nothing is acquired for it until its node reports again. A new list leaves such a pod's lease as it is, so the two claims stay.

**Cost.** A field in the answer. If the successor came while the source was not watching, or the source is retired or renamed, the pod's lease is not renewed, and the successor is the owner. A successor that the map has yet to hear of at the new list is still ended.

**Test.** `TestDeadHolderNeverEndsItsSuccessorsLease` in `agent/internal/ledger`, and `TestRivalsAreTheLeasesThatHoldAndThatOnlyOthersHaveSent` in `internal/leases/lease`.

**Later.** [Claims](../agent-claims.md) replaced this fix, and closed what it had left.
