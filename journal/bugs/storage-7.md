# storage-7: founders that kept `--create` started a second cluster

**Found by** a tester, as storage-7. It is the same bug as [upgrade-4](upgrade-4.md), whose file has its cause, fix, cost and test.
