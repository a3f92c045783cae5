# rulings-8: when older raw flows are gone, one stray moves an outage to another backend

**Found by** a tester, as rulings-8. It came with the fixes of [fronts-2](fronts-2.md) and [verdicts-6](verdicts-6.md); 5e27ad3 does not have it.

**Showed.** A false all-clear. 120 calls for orders were rejected at port 80. After a restore one fails at port 81. search has all 121, with no `samples_missing`.

**Cause.** A search counts as whole unless it is `Truncated`, which deleted raw flows don't set.

**Fix.** None was tried, for want of time. A search should be whole only if raw flows reach back to the first failure.

**Closed in 0.5.0,** with all that is left open above, by [storing targets](../targets-of-rejected-calls.md).
