# heirs-6: after a restore, a claim that a lost tenant had ended for good holds again

**Found by** a tester, as heirs-6.

**Showed.** The lost tenant's 9 calls were final under the earlier one's name.

**Cause.** Only ranges and claims that yield `meanwhile` were put in doubt.

**Fix.** So is every claim that yields, for the lost time. The lost tenant's calls all lie in it.

**Cost.** Such claims, as of a dead node's pods, have no owner in another source's lost time.

**Left open.** The claim holds again after that time. Another source's plain acquire, which a later acquire would have ended, holds throughout.

**Two histories.** In one a lost tenant ended the claim, and its source does not know. In the other nobody came, and its tenant is alive. The restored cluster gets the same listings. To claim neither would leave every such claim and every plain lease without an owner for life after each restore, so the listing is believed.

**Test.** `TestNoClaimThatYieldsOwnsAnotherSourcesLostTime` in `internal/leases/control`. The story `for-good` of `test/known/gaps/remainders.py` passes, and `back-for-good` is expected to fail.
