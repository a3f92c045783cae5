# sirens-7: a proxy that gave up on one port of a front paged nobody

**Found by** a tester, as sirens-7.

**Showed.** The same flows paged if the middlebox was a gateway.

**Cause.** Past the front, no route named the backend. So the proxy passed for one with no route, which goes on while it reaches anything.

**Fix.** A route that leads there by fronts counts.

**Cost.** None.

**Test.** That of [sirens-6](sirens-6.md).
