# vouch-12: open

**Found by** a tester, as vouch-12.

**Showed.** After a restore or replacement at the same addresses, an agent with one seed can shun it for a minute, and so be late.

**Cause**, from reading. A 421 neither ranks a node last nor refreshes the routing, so the client alternates between two unconfirmed nodes while its seed is shunned.

**Open.** No fix was tried, for lack of time. One would rank a node that answered 421 last, and then ask a seed for the routing.

**Test.** `test/known/vouch/agent-shuns-its-seed.py`, which is expected to fail.
