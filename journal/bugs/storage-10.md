# storage-10: snapshots never crossed a slow link

**Found by** a tester, as storage-10.

**Showed.** Behind 16 Mbit/s, an empty node fetched 174 MB in 95 s, and installed none of its 18 MB.

**Cause.** Every group asked for 2 MiB at once, and gave up after 3 s. Late pieces were thrown away. The leader also withdrew an offer after 5 s without a request.

**Fix.** A node asks for four pieces at a time, and waits 30 s for each. Its heartbeats' responses say that it is fetching, which keeps the offer open. Lost frames and dead peers are noticed as before.

**Cost.** A source that answers but whose disk hangs is given up after 90 s, not 9 s, and holds one of the four turns meanwhile. By arithmetic, a link under about 2.3 Mbit/s is still too slow.

**Test.** `TestSnapshotsCrossASlowLink` in `internal/cluster/replica`. Without the fix, the node never catches up.

**Narrower links.** Under about 2.3 Mbit/s, four pieces of 2 MiB still never came in time. Pieces now fall to 32 KiB after a timeout, and double while they come quickly. The fix is from
[the work that was set aside](../set-aside.md), and adds a field to a fetch. `TestALargeFileCrossesANarrowLink` has 100 kbit/s.
