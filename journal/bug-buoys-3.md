# buoys-3: setting `--cluster` can still stop finality

**Found by** a tester, as buoys-3. It is open, no fix was tried, and so nothing was paid for one.

**Cause,** by reading. Until it restarts, the lease source announces probes under their former names. A probe ends that name only as it first starts under the new one, and only if it knows it. That misses a node that joins, a second restart, and an upgrade from 0.5.0.

**Left to try.** Have the restarted lease source withdraw the names that it no longer announces.

**Test.** Its script in `test/known`, which is expected to fail.
