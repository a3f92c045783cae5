# history-9: `last` in a heartbeat did not wait for a missing seq

**Found by** a tester, as history-9. It is the same bug as [owners-3](owners-3.md), which has the cause, the fix and the test.
