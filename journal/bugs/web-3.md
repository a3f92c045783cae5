# web-3: an old caller that was rejected at a front was offered as a ghost

**Found by** a tester, as web-3.

**Showed.** With leases 85 s behind, the headline had no failing caller for 100 s.

**Cause.** Calls end at a front only when they fail, so their way is always new.

**Fix.** A confirmed way from the same caller to the front's backend vouches for it.

**Cost.** One more reading while such a row is unconfirmed.

**Test.** `TestAKnownCallerThatIsRejectedAtAFrontIsNoGhost` in `internal/query`, which fails without the fix.
