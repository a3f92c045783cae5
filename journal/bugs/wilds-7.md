# wilds-7: an upload that its client broke off was an error of HAProxy's backend

**Found by** a tester, as wilds-7.

**Showed.** 150 such uploads paged a sound service.

**Cause.** Any status of -1 was taken for no reply.

**Fix.** `CD` on a request of HTTP/1 that has a body is the client's doing, [unless the backend is silent](quills-4.md). See [the rule for whose error it is](../requests.md#an-error-belongs-to-whoever-made-it).

**Test.** `TestHAProxyGoesByTheTerminationState`.
