# kube-17: a restore of etcd went unseen

**Found by** a tester, as kube-17.

**Showed.** A paused source kept a pod that the restored API server did not have.

**Cause.** A restore was noticed only if the version had fallen.

**Fix.** After 9 s with no answer, the watch catches up and a list then replaces the content. No progress is stated in between.

**Cost.** A list of each kind after such a gap. A restore within 9 s would still go unseen.

**Test.** `TestRestoreThatHasPassedTheOldVersionIsFoundOut` in `agent/internal/kube`, which the code without the fix does not pass.
