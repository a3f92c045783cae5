# kube-17: a restore of etcd went unseen

**Found by** a tester, as kube-17.

**Showed.** A paused source kept a pod that the restored API server did not have.

**Cause.** A restore was noticed only if the version had fallen.

**Fix.** After 9 s with no answer, the watch catches up and a list then replaces the content. No progress is stated in between.

**Cost.** A list of each kind after such a gap. A restore within 9 s would still go unseen.

**Test.** `TestRestoreThatHasPassedTheOldVersionIsFoundOut` in `agent/internal/kube`, which the code without the fix does not pass.

**Later.** A tester showed the restore within 9 s, as pods-known-3: the pod that the store no longer had got its successor's 18 calls. A restore breaks the watches, so a watch that fails, ends over a second early or spans a pause of the process is now followed by a list.
That costs a list of each kind after any restart of an API server. It came from the work that was set aside, which had also tried counting a late end, but a busy watch ends late. The test is `TestQuickRestoreIsFoundOutByTheWatchThatItBreaks`.
