# admin-2: a proxy's refusals were dropped after its relays had been rejected

**Found by** a tester, as admin-2.

**Showed.** After 20 s of rejected relays and 2 minutes of refusals, nobody was failing now.

**Cause.** The front or proxy that it last relayed to was taken for its backend.

**Fix.** Those are followed on, as in [admin-1](admin-1.md).

**Cost.** All of a callee's proxies are read if any may have refused.

**Test.** `TestEveryViewFollowsFrontsAndProxiesToTheirBackend` in `test/e2e`.
