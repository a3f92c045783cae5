# pods-10: calls that were rejected at a node's or a shared load balancer IP were not listed

**Found by** a tester, as pods-10.

**Showed.** Checkout's load balancer IP was its node's address, or another Service's too. Its pod went, and 58 rejected calls gave it no failing caller.

**Cause.** Routes led only from node ports and from a Service's own name. A node owns its address, and one that two services claim had no owner.

**Fix.** The Service's ports get routes from the node. An IP that Services of different owners share is the front `svc@ADDRESS`, with each one's ports as its routes.

**Cost.** A route for each such node and port. Calls to a shared IP, which were unattributed, have that name.

**Test.** `TestOutsideAddressThatIsANodesOrSharedLeadsToItsServices` in `agent/internal/kube`.
