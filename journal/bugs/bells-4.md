# bells-4: a route that moved behind a load balancer paged

**Found by** a tester of the fix for [sirens-6](sirens-6.md), which caused it.

**Showed.** Every call got through, and its caller was stranded behind the first gateway.

**Cause.** A leg by port is named after the middlebox beyond the front, and only relays that ended there counted. A balancer's end at the front.

**Fix.** Relays to the fronts on the way count too, whatever their port.

**Cost.** Behind such a balancer, two ports that lead to one service are not told apart.

**Test.** `TestARouteThatMovesBehindABalancerStrandsNobody` in `test/e2e`, which fails without the fix.
