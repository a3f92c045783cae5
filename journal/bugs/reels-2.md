# reels-2: a chain of rotated captures was all held in memory

**Found by** a tester of the first attempt at [nets-3](nets-3.md), which caused it.

**Showed.** 100 captures took 1,340 MiB, where they had taken 122.

**Cause.** A stray after each cut joined them all.

**Fix.** Captures are not joined. Each group passes its connections' last pods on to the next.

**Cost.** That of nets-3.

**Test.** `TestANextTenantIsKnownAcrossACutAtAWindowsEdge` in `internal/tools/records`. No test measures the memory.
