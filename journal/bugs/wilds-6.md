# wilds-6: requests for a host that HAProxy does not serve were errors

**Found by** a tester, as wilds-6.

**Showed.** A crawler's requests paged the gateway.

**Cause.** HAProxy answers those with 503 and `SC`.

**Fix.** With no server and no first timer, that is taken for 404, [unless some backend is down](quills-4.md). See [the rule for whose error it is](../requests.md#an-error-belongs-to-whoever-made-it).

**Test.** `TestHAProxyGoesByTheTerminationState`.
