# web-4: "failing now" depended on the range's length

**Found by** a tester, as web-4.

**Showed.** A caller with one call each 10 s, all failing for a minute, was failing over 5 minutes and not over an hour.

**Cause.** Under five recent failures counted only if the whole range was at 5% too.

**Fix.** `ongoing` goes by the last 30 s alone.

**Cost.** A caller whose only call of the last 30 s failed is failing now over any range, as it mostly was over 5 minutes. One with no call in those 30 s is still listed as having failed earlier, with "no flows lately": nothing shows that it is failing now.

**Test.** `TestEveryViewAgreesOnWhoCallsFailsAndIsHit` in `test/e2e`, which holds every view of 30 generated fleets to an oracle, and fails without the fix.
