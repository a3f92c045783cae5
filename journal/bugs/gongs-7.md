# gongs-7: a resolved page fired again at the next good calls

**Found by** a tester, as gongs-7.

**Showed.** A job called in bursts, and leases trailed by 45 s. Its page resolved once a good burst had settled, and fired again with the next good one.

**Cause.** The fix of [lost pages](../lost-pages.md) dropped a hold once good calls had settled. The outage stayed grave, so any good call in an open window held it anew.

**Fix.** A hold follows only a window in which the outage was failing or held. It stays grave, so new failures page as soon as they did.

**Test.** `TestAPageThatHasGoneComesBackOnlyWithFailures` in `internal/outage`.
