# tails-26: behind Envoy Gateway, a service with no pods paged the gateway

**Found by** a tester, as tails-26.

**Showed.** The service had none of 900 errors.

**Cause.** The gateway answers directly, and logs no cluster.

**Fix.** The route's name gives the cluster. See [the rule for whose error it is](../requests.md#an-error-belongs-to-whoever-made-it).

**Test.** `TestEnvoyGoesByTheResponseFlags`.
