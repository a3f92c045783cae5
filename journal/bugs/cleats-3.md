# cleats-3: an exact repeat of an archived claim is too late

**Found by** a tester, as cleats-3.

**Showed.** It got `too_late_claims`, if another claim had yielded to it for good.

**Cause.** By reading, the trial of a claim lacks the archive's marks.

**Fix.** None. One was begun, with no time left to test it.

**Cost.** None.

**Test.** `test/known/gaps/repeated-claim.py` is expected to fail.
