# wharfs-6: an address that changed pods within a window made the next tenant a failing callee

**Found by** a tester, as wharfs-6.

**Showed.** A policy dropped old connections' requests at eight next tenants. Three got failed edges.

**Cause.** Of a window's two pods, the one with the greater hash passed for the connection's.

**Fix.** It is the pod of the window's last SYN, or else of its first event. A window with two pods at one end is not failed.

**Cost.** 8 bytes for each connection and window. A request that the old pod turned down in that very window makes no flow.

**Test.** `TestANextTenantIsKnownThoughItCameWithinAWindow` in `internal/tools/records`, which fails without the fix.
