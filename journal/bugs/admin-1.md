# admin-1: callers rejected at a proxy's front were missing from its backend's answers

**Found by** a tester, as admin-1.

**Showed.** The backend had no failing caller, and no warning, while every call failed.

**Cause.** Only the callee's own fronts were read.

**Fix.** The fronts of its proxies are read too. One rule, `approaches.backendOf`, follows any chain of fronts and proxies to the backend.

**Cost.** One more reading of the shards where a proxy has a front. Calls rejected at a gateway's front stay the gateway's, since nothing shows their backend.

**Test.** `TestEveryViewFollowsFrontsAndProxiesToTheirBackend` in `test/e2e`.
