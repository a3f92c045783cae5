# strays-6: deleting a long-evicted pod made short jobs unattributed

**Found by** a tester, on a real API server.

**Showed.** A failed pod was cleaned up 10 s after a job ran on its node, and all the calls of the job were unattributed.

**Cause.** Each version of a pod with no dated end was a stray up to its arrival.

**Fix.** A pod in a final phase keeps the time at which it was first seen in it.

**Cost.** None. That time is not saved, so such a pod is a stray once more when the source starts.

**Test.** `TestCleanUpOfAnEvictedPodIsNoStray` in `agent/internal/kube`.
