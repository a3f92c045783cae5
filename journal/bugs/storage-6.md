# storage-6: a new store never rejoined once the first members had left

**Found by** a tester, as storage-6.

**Showed.** Two of three founders were replaced. The third then found its log damaged, and waited for good to be admitted.

**Cause.** It asked only `--peers` and the members in its identity's view. It turned to those who wrote to it only if it had no view at all.

**Fix.** Any store that is joining greets a member of its cluster that writes to it, and so learns the newest view.

**Cost.** None.

**Test.** `TestADamagedStoreRejoinsAfterAllThatItFirstMetHaveLeft` in `internal/cluster/replica`. Without the fix, it waits.
