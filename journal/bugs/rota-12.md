# rota-12: with one copy down, a lull paged

**Found by** a tester, as rota-12.

**Showed.** A client paused for 100 s, and the health checks of a dead copy paged.

**Cause.** A log with no lines was taken for a missing one.

**Fix.** [A log vouches only for what it shows](../lost-pages.md#5-a-log-vouches-only-for-what-it-shows).

**Test.** `TestARelayWithACopyDownPagesOnlyWhileItsLogDoesNotShowItsClientsServed` in `internal/outage`.
