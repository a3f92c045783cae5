# storage-9: nodes that swapped addresses never found each other

**Found by** a tester, as storage-9. It is [upgrade-2](upgrade-2.md), which has the cause, the fix and the test.
