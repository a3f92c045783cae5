# buoys-4: dropped datagrams look good if they were masqueraded twice

**Found by** a tester, as buoys-4. It is open, no fix was tried, and so nothing was paid for one.

**Cause,** by reading. The backend's probe names the second masquerade. That machine's failed witness names the first, whose translated witness drops it.

**Left to try.** Have the machine in the middle state the drop under the name that the first one asks about.

**Test.** Its script in `test/known`, which is expected to fail.
