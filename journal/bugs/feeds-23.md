# feeds-23: a fresh listing ended a running pod's lease

**Found by** a tester, as feeds-23.

**Showed.** A pod was reported with its address and then with its start. After the source's directory was lost or put back, its calls were final under a range until the source's restart.

**Cause.** The map had two acquires of the pod from after the stated progress, and the new book repeated only the earlier. The later had ended that one, and was itself released as left out.

**Fix.** A listing spares an acquire that it leaves out if a listed one, for the same workload and owner, would hold at that time without those that are left out.

**Cost.** A release that the lost directory had sent still stands, so the time from it to the restart goes to no pod. If the pod is later reported to have ended before the spared acquire, it keeps the time from that acquire to the restart, since the new book does not know of it.

**Test.** `TestListingSparesARenewalOfWhatItLists` in `internal/leases/control`.

**Later.** [Claims](../agent-claims.md) replaced this fix, and closed what it had left.
