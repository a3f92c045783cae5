# reels-9: an unchanged retry was refused for ever by nodes that read it at unequal speeds

**Found by** a tester, as reels-9.

**Showed.** 53 tries in 60 s got 503.

**Cause.** Its clock was compared only with the last refused one; see [relists-5](relists-5.md).

**Fix.** It is compared with the first too.

**Cost.** None.

**Test.** `TestAnUnchangedRetryGetsThroughNodesThatReadItAtUnequalSpeeds` in `internal/leases/control`, which fails without the fix.
