# moors-11: a Service over several services keeps its routes though its last pods were another's

**Found by** a tester, as moors-11.

**Showed.** In a stop it went to a third service's pods, which died. The first two had its rejected calls.

**Cause.** [wharfs-5](wharfs-5.md)'s fix compares the pods that have left with the recorded owner, and such a Service has only routes.

**Fix.** None was tried. Those pods would have to be compared with the routes of all its ports.

**Cost.** None.

**Test.** `test/known/pods/owners.py front-in-a-stop`, which is expected to fail.
