# buoys-2: a stream whose first entry was deleted never counted

**Found by** a tester, as buoys-2.

**Showed.** Conntrack was flushed in a 2 s pause of a new probe. It came with [the second fix of untracked-udp](untracked-udp.md).

**Cause.** The doubt about its first datagram outlasted its next entry.

**Fix.** That of [buoys-1](buoys-1.md).

**Cost.** The same. The first datagram stays undirected.

**Test.** `TestStreamThatLostItsFirstEntryCountsWithTheNext`.
