# sirens-6: giving up on a port was missed, or blamed on the next gateway in some views

**Found by** a tester, as sirens-6.

**Showed.** A gateway gave up on one port of the next, and nothing showed, since another port led to the same service. If a third gateway led there, views disagreed on who had stopped.

**Cause.** A leg was named by its middlebox and its last stop alone, and each question read only the relays on its own stops.

**Fix.** The name has the gateways in between. A further search names a leg by the next middlebox's port. History already kept each edge's first port, so a question can now ask for it, and routes give the later ones.

**Found on the way.** That search also covers a routed proxy as the second middlebox, and a front's port with two backends.

**Left.** A hop into a plain service has no port. So a gateway that gives up on one of two ports of such a service has the hops of one whose connections to that port are pooled.

**Cost.** One more reading of ten windows, for an answer with an edge from one middlebox through another that has several routes, or through such a front. A question to a shard has one more value.

**Test.** `TestGeneratedOutagesOfOnePortAreBehindTheSameMiddleboxInEveryView` in `test/e2e`. Without this fix and that of [sirens-7](sirens-7.md), 10 of its 40 incidents miss their page and 16 have the wrong victims. With them, none of 160 does.
