# pods-21: a pod whose address is never reported has its calls given to a range

**Found by** a tester's random fleets. It is open.

[The runs](random-fleets-of-0.5.1.md) have the counts, and two histories with the same inputs and different truths.

**Test.** Those fleets, in `test/known`, which are expected to fail.
