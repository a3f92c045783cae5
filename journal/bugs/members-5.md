# members-5: a node whose copies had been rebuilt waited for a dead one

**Found by** a tester, as members-5.

**Showed.** A node was down until its copies were rebuilt. Another died. The first then waited for it for good, so nothing was rebuilt.

**Cause.** The stale copies on its disk made all their holders its witnesses, and it had been down when the fences went up.

**Fix.** That of [members-4](members-4.md): the groups' leaders show that it has no vote. It asks again each second, since they may be starting too.

**Cost.** None beyond that.

**Test.** `TestANodeWhoseCopiesWereRebuiltNeedsNoDeadNode` in `internal/cluster/replica`.
