# inputs-17: a renewal that kept its start was cut off at the first expiry

**Found by** a tester, as inputs-17.

**Showed.** Two dumps had one lease with two expiries, and 30 of 60 calls were unattributed.

**Cause.** Only a later start counted as a renewal, and two spellings of an address were two leases.

**Fix.** Two ends for one start may be a renewal or an early release, so they are refused, unless the earlier has a name such as `released_at`. Addresses are compared in one spelling.

**Cost.** Such dumps need the outdated row taken out.

**Test.** `TestALeaseWithTwoEndsIsRefused` in `internal/tools/records`. It replaces the case `0-20 0-10` of `TestTheEndOfARenewedTermIsNoRelease`, which expected the earlier end to win.

**Since 0.5.0** [an acquire carries its own end](../import-feeds.md#terms). The fix and the tests above describe the code before that.
