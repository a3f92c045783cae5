# pods-19: a pod never got a further address that a finished pod once had

**Found by** a tester, as pods-19.

**Showed.** A job that had ended an hour before was still listed at an address. A new pod had that on a further network, and its 18 calls went to a range.

**Cause.** Any assigned tenant of an address disproved a presumed one, whenever it had been there.

**Fix.** An earlier tenant disproves a pod's only once it is known to have outlasted that pod's start. So one whose exit is reported late does not.

**Cost.** None.

**Test.** `TestPodHasAFurtherAddressThatAnEarlierPodHasLeft` in `agent/internal/kube`.
