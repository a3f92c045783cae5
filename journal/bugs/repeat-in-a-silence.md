# repeat-in-a-silence: a repeated batch counted twice in a long silence

**Found by** a reading. A tester showed it on a build with a shorter memory.

**Showed.** After 25 hours in which a lease source was passed over, a batch of an unfinished run was saved again.

**Cause.** Names were forgotten by the inner final mark, though their windows still took flows.

**Fix.** [They are forgotten by the published one](../late-mark.md).

**Test.** `TestPassingOverChangesNoFinalWindow` in `test/finality`.
