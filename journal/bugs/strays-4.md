# strays-4: a quiet cluster counted as unwatched

**Found by** a tester, on a real API server.

**Showed.** With no progress notices from etcd, and few changes of pods, 50 of 60 calls were unattributed.

**Cause.** A watch that stays behind is replaced by a list about every 10 s, and each such list counted as having missed pods.

**Fix.** That list follows the watch at once. If nothing in it differs, it has missed nothing that lasts, and the watch goes on from its old version, which brings any pod that came and went. A list that differs counts as before.

**Cost.** The lists go on even if the store then falls still. A pod that came and went between two lists is missed if the watch never brings it.

**Test.** `TestQuietWatchMissesNoPod` in `agent/internal/kube`.

**Two histories for what is left.** Two lists have the same pods and a greater version, and the watches between them bring nothing and end on time. In one history other kinds of object raised the version. In the other a pod came and went, and something on the way swallowed its events. Claiming neither is the bug above. A list at each version in between would tell them apart, at the cost of a whole list for every write to the cluster. That was not tried.

**What is left** shows in `test/known/pods/owners.py between-lists`, which is expected to fail.
