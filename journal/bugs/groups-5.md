# groups-5: the wait for a node with a hung disk had no name and no override

**Found by** a tester, as groups-5.

**Showed.** A disk hung while another node was out. That one came back and was not counted. Status blamed it, and `nodes override` was refused.

**Cause.** Only silent peers were listed as awaited. One whose disk hangs answers that it is still saving, which never counts either.

**Fix.** A peer that has answered so for 3 s is listed like a silent one, as a keeper and as a witness. The node that is held out says so too, though it hears a leader. The fence's rules are unchanged, and so the wait itself (record-2) remains.

**Cost.** None.

**Test.** `TestTheWaitForAKeeperWithAHungDiskIsNamedAndCanBeOverridden` and `TestARestartedNodeThatIsHeldOutByAHungDiskSaysSo` in `internal/cluster/replica`.
