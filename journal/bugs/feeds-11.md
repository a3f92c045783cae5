# feeds-11: a file counted twice with a further `--local` range

**Found by** a tester, as feeds-11.

**Showed.** 200 flows were counted of 100.

**Cause.** Fingerprints took in all of the ranges.

**Fix.** They take only the network's name, and only if an end is in it. The second import is refused.

**Test.** `TestAFileIsKnownWhateverRangesItsNetworkHas`.
