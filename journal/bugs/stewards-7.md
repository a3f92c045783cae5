# stewards-7: a cluster of three that is upgraded from 0.5.1 with a node down makes no outage final

**Found by** a tester, as stewards-7. It is open.

**Showed.** Windows became final and pages worked, but every outage stayed provisional until a third node was up.

**Cause.** That upgrade adds the group of outages, and the roster makes a group only on three members that answer.

**Why it stays.** Making it with the silent member changes how the roster's log applies. That needs cluster version 9, since a node of 0.6.0 may replay the log until then, and an upgrade can't be finalized while a node is down.

**Test.** Its script in `test/known` is expected to fail.
