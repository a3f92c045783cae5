# brinks-8: while a service failed behind many proxies, every question was quadratic in their number

**Found by** a tester, as brinks-8.

**Showed.** 3,000 services each reached `db` through a proxy of their own, and `db` failed. A question about an unrelated service took 9 to 19 s.

**Cause.** For each failing relay a question went through all of the outage's victims, and copied each to the heap.

**Fix.** It indexes a record's victims by their last middlebox, once, and stops between incidents if its asker has left. The script's question takes 0.02 s of CPU.

**Left.** An outage with a victim behind a middlebox is still laid out for every question in its range, in time that is linear in its victims. [Why](../what-a-question-costs.md#outages).

**Test.** `TestAnOutageBehindManyProxiesCostsInProportionToThem` in `internal/query`. Without the fix, ten times the proxies took 98 times the memory.
