# wharfs-7: a connection that was idle for a whole capture forgot its pods

**Found by** a tester of [the fix of nets-3](bug-nets-3.md), as wharfs-7.

**Showed.** In the third of three captures, the next tenant reset ten keepalives, and was a failing callee.

**Cause.** Each group of captures passed on only its own connections.

**Fix.** A connection is remembered until a million others have come since.

**Cost.** Up to about 200 MB for a command with that many, by arithmetic.

**Test.** `TestANextTenantIsKnownAfterACaptureInWhichTheConnectionIsIdle` in `internal/tools/records`, which fails without the fix.
