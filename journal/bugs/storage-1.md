# storage-1: one zone held three of control's five votes

**Found by** a tester, as storage-1. It is [upgrade-1](upgrade-1.md), which has the cause, the fix and the test.
