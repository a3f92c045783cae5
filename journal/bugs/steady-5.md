# steady-5: waits for every node skipped the slow one

**Found by** a tester, as steady-5, from a failure of `TestCommandsSayWhoIsFailingNow`.

**Cause.** The end-to-end tests call `edges` once for each node, but each retry went to the next. So a node could be unjudged when a command asked it.

**Fix.** `edges` retries at the same node. With one node's judge delayed in a patched build of 0.6.0, the tester saw the test fail 8 times in 10 before, and none after.
