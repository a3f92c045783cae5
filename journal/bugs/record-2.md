# record-2: two healthy nodes of three refuse all writes

**Found by** a tester, as record-2. The wait stays, and the status is fixed.

**Showed.** B is paused for 6 s, K dies, and B resumes. A and B take no write until K is back. B's status said that B was not answering, and A's said so too.

**Cause.** A has a fence against B, for which K's disk vouches. A counts B only once K has withdrawn. The roster, which has no leader, still has B as silent.

**The wait.** Someone who had not written [the argument](../fences.md) tried to refute it, and it stands. Take two runs in which B is out and K then stops. In one, A stops too, and both return, so they must serve. In the other, A and B commit a write, B dies, and A returns on an image from before it. A and K have the same disks in both. So either the first waits or the second never writes. These ways round it fail:

| Idea | Why not |
|---|---|
| A records the lifting on B's disk | B is dead when it matters |
| A writes it in its own log, or in a second file | The old image has neither |
| K stops vouching when it restarts | If K was only cut off, it has not restarted. And a power cut of A and K would wait for B |
| K's word expires, and A waits for that | A suspended machine's clocks stand still ([core-1](core-1.md)), and the same power cut would wait |
| A and B write, and mark those writes as unconfirmed | A batch is saved when it is acknowledged |
| Fences go up later | The same case after a longer pause, and restarts wait meanwhile |

**Fix.** A's welcome tells B whom it awaits. Both say `node B is back, and counts once K has recorded that`, in place of `node B is not answering`.

**Cost.** None.

**Test.** `TestBothNodesSayWhyOneThatIsBackDoesNotCount` in `internal/cluster/replica`. The script of the wait is expected to fail.
