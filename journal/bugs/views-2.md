# views-2: after a rollback, a proxy's refused callers were charged to the healthy backend

**Found by** a tester, as views-2.

**Showed.** `blue` listed the callers that were refused while the proxy led to `green`. It came with the fix of [web-1](web-1.md).

**Cause.** An edge with flows before and after a failure was taken to have them just before it.

**Fix.** If a proxy led to several backends, the time up to each failure is read apart.

**Cost.** Up to 64 more readings. Failures beyond those are listed only at the proxy.

**Test.** `TestAProxysRefusalsAreForTheBackendBeforeThem` in `internal/query`, which fails without the fix.
