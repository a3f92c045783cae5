# upgrade-7: a drained node that restarted never became ready

**Found by** a tester, as upgrade-7. Its readiness waited for copies that their groups had left out. [upgrade-9](upgrade-9.md) has the cause, the fix and the test.
