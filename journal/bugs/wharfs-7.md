# wharfs-7: a connection that was idle for a whole capture forgot its pods

**Found by** a tester of [the fix of nets-3](nets-3.md), as wharfs-7.

**Showed.** In the third of three captures, the next tenant reset ten keepalives, and was a failing callee.

**Cause.** Each group of captures passed on only its own connections.

**Fix.** A connection is remembered until a million others have come since.

**Cost.** 100 captures of 10,000 connections took 361 MiB, where they had taken 101. At most twice as many are kept, and one group more.

**Test.** `TestANextTenantIsKnownAfterACaptureInWhichTheConnectionIsIdle` in `internal/tools/records`, which fails without the fix.
