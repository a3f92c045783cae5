# reels-8: a server is a possible caller of its counted client

**Found by** a tester, as reels-8. It is open, no fix was tried, and so nothing was paid for one.

**Cause.** [An undirected witness](bug-older-than-conntrack.md) is matched in each direction by itself.

**Left to try.** Let a flow match both directions of a TCP witness. For datagrams that would hide calls.

**Test.** Its script in `test/known`, which is expected to fail.
