# cleats-4: calls rejected at a gateway with no pods follow another cluster's route

**Found by** a tester, as cleats-4.

**Showed.** A healthy backend of the other cluster had a confirmed failing row.

**Cause.** A source says that a gateway is [its own](kube-7.md) only while it has pods of it.

**Fix.** None. There was no time for an attempt.

**Cost.** None.

**Test.** `test/known/pods/gateway-gone.py` is expected to fail.
