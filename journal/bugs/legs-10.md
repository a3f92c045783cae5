# legs-10: a refusing proxy's DNS server paged beside its dead backend

**Found by** a tester, as legs-10.

**Showed.** The proxy exited, and 5 minutes after its last lookup the DNS server had a failing ratio.

**Cause.** The metrics looked for the lookups in their own 5 minutes, while the row's targets come from all the time since the proxy last carried a call.

**Fix.** The same history that gives the targets says which were reached since, and the row has those as `reached`. If all were, it has none, so that the outage still pages.

**Left.** A service whose only calls were within 30 s of the last carried one, or that was called more than once a minute before that, looks just like the backend, and both page.

**Cost.** One more field.

**Test.** `TestGeneratedOutagesLastWhileCallersGiveUpAndLookupsEnd` in `test/e2e`, and `TestAProxysFailoverIdlenessAndFormerBackendPageNobody`. Both fail without the fix.
