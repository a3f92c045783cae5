# borders-17: a route that was too late only for another region left no notice

**Found by** a tester, as borders-17.

**Showed.** One final window followed the new route for west's caller, and the old one for east's.

**Cause.** Routes were exported only from the follower's fixed time.

**Fix.** Rule 3 of [what a copy carries](../what-a-copy-carries.md).

**Test.** `TestARouteThatIsTooLateOnlyForAnotherRegionHasANoticeThere` in `test/e2e`.
