# heirs-6: after a restore, a claim that a lost tenant had ended for good holds again

**Found by** a tester, as heirs-6.

**Showed.** The lost tenant's 9 calls were final under the earlier one's name.

**Cause.** Only ranges and claims that yield `meanwhile` are put in doubt.

**Open.** No fix was tried. The doubt would have to outlast the lost time.

**Test.** The story `for-good` of `test/known/gaps/remainders.py`.
