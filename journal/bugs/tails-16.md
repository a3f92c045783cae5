# tails-16: a dead auth service behind Traefik paged the sound backend

**Found by** a tester, as tails-16.

**Showed.** All 800 errors were on its edge.

**Cause.** Any error with no server was its router's.

**Fix.** Only a balancer's or a circuit breaker's is. See [the rule for whose error it is](../requests.md#an-error-belongs-to-whoever-made-it).

**Test.** `TestTraefikBlamesOnlyARoutersOwnService`.
