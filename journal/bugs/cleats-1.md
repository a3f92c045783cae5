# cleats-1: a proxy that two clusters run was followed to the other cluster's backend

**Found by** a tester, as cleats-1, in the second fix of [kube-7](kube-7.md). It was in no release.

**Showed.** Each cluster's proxy had a true route for its own port. Once west's backend died, west's caller had a final, confirmed edge to east's, and the dead backend's answer was empty.

**Cause.** Neither route was sure any more, and a proxy with no route is followed to its one callee.

**Fix.** That fix is undone for proxies: a source claims only its gateways as its own. A gateway with no route is never followed.

**Not tried.** Keeping a port with a possible route from being followed to another callee. That changes how hops collapse and how targets are found, and there was no time to test it.

**Cost.** kube-7 stays open for proxies.

**Test.** `TestProxyIsNotSaidToBeOfThisFleetEvenIfItWasAGateway` in `agent/internal/ledger`.
