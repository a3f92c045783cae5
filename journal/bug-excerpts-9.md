# excerpts-9: a failed handshake is two good calls if captures are cut at a window's edge

**Found by** a tester, as excerpts-9.

**Showed.** SYNs at 58.5, 59.5 and 61.5 s gave two flows, and none failed.

**Cause.** Only captures that share a window are read as one.

**Fix.** **Open.** Joining neighbouring windows was considered and not built: all rotations would become one group, held in memory, and a rotation that changed the verdict on an imported call would be refused.

**Test.** `test/known/excerpts/cut-at-window.py`, which is expected to fail.
