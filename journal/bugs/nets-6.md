# nets-6: a healthy former backend got a Service's rejected calls

**Found by** a tester.

**Showed.** A Service with no selector moved to another backend in two edits, and kept its route to the first.

**Cause.** Nothing tied a route to the endpoint that it came from.

**Fix.** That of [nets-5](nets-5.md): a port leads to the last pods of the endpoints that it lists.

**Cost.** That of nets-5.

**Test.** `TestPortLeadsToTheLastPodsOfTheEndpointsThatItLists` in `agent/internal/kube`.
