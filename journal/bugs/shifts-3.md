# shifts-3: a dead node's copies were sent to a full disk, and never arrived

**Found by** a tester, as shifts-3.

**Showed.** One of five nodes had 100 MiB free, and another was killed. Two groups still had two copies two minutes later, though three nodes had room.

**Cause.** Placement ignored what members report of their disks, and an exhausted disk refuses a new copy's entries.

**Fix.** By version 3 of the placement rules, members that are short of disk come last among those that spread the zones as well. A copy that has yet to arrive on an exhausted disk is placed anew if such a member has room. No copy goes to a short disk only to even things out. Earlier commands are replayed by their own rules.

**Cost.** Copies are uneven while a disk is short. Zones still come first, so a copy waits if all nodes of the zone that it needs are full.

**Why that wait stays.** With zone a's copy dead, each write is on zones b and c. A third copy in b would let b acknowledge writes alone, and its loss would then lose them. So the shorter wait would cost saved data. Status names the full node and the groups that lack a copy. The script in `test/known` is expected to fail.

**Test.** `TestNoCopyWaitsForAFullDiskWhileAnotherHasRoom` in `internal/cluster/roster`.
