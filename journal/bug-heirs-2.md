# heirs-2: a static line that ends after the lost time gets a lost tenant's calls

**Found by** a tester, as heirs-2.

**Showed.** A line was removed in the outage, and its source listed before the scheduler.

**Cause.** Its newest revision counts only from its end, so `DoubtLostTime` passes it over.

**Open.** Going by a claim's sure time alone makes the script pass. That came too late to be checked further.

**Test.** The story `ended-line` of `test/known/gaps/remainders.py`.
