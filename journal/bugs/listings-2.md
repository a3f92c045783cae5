# listings-2: `List` brought back no old lease of a source that was retired while it was stale

**Found by** a reading, while fixing [relists-6](relists-6.md).

**Showed.** In a test, a cluster was restored, and its source was retired before it had listed. The source came back and listed, and its `until_released` leases had no owner for good.

**Cause.** Such a retirement ends leases with releases, and `retired_at` was their time. An acquire at the instant of its workload's release is an empty lease.

**Fix.** `retired_at` is then 1 ns later.

**Cost.** That nanosecond has no owner, and its window no route.

**Test.** `TestAListBringsBackThePromisesThatRetiringAStaleSourceEnded` in `internal/leases/control`.

## Plain leases and routes

That retirement also ends those, and `List` sent them as repeats. Dating them anew could take an address from another source's later lease.

**Fix.** Answers say `retired_plain`. `List` then sends each both as it was and dated anew, and the cluster turns down a renewal if another source had a later word on its address or port. A program whose progress is still before `retired_at` may yet learn that a lease ended earlier, so it is asked to list again once it has got there.

**Cost.** One field in an answer. That source's listings are twice as long from then on.

**Test.** `TestAListBringsBackThePlainEventsThatRetiringAStaleSourceEnded` and `TestARenewalThatIsTurnedDownMovesNoVerdict`. The story `retired-stale` of `test/known/gaps/remainders.py` asked about the present while its program was an hour behind. It now catches up first, which fails without the fix and passes with it.
