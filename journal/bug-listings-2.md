# listings-2: `List` brought back no old lease of a source that was retired while it was stale

**Found by** a reading, while fixing [relists-6](bug-relists-6.md).

**Showed.** In a test, a cluster was restored, and its source was retired before it had listed. The source came back and listed, and its `until_released` leases had no owner for good.

**Cause.** Such a retirement ends leases with releases, and `retired_at` was their time. An acquire at the instant of its workload's release is an empty lease.

**Fix.** `retired_at` is then 1 ns later.

**Cost.** That nanosecond has no owner, and its window no route.

**Left open.** That retirement also ends plain leases and routes, which `List` sends as repeats. Dating those anew could take an address from another source's later lease.

**Test.** `TestAListBringsBackThePromisesThatRetiringAStaleSourceEnded` in `internal/leases/control`.
