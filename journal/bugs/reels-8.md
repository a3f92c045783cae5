# reels-8: a server is a possible caller of its counted client

**Found by** a tester, as reels-8. It is open, and so nothing was paid for a fix.

**Cause.** [An undirected witness](older-than-conntrack.md) is matched in each direction by itself.

**Failed attempt.** If just one end was on an ephemeral port, and had another probe, this one witnessed that end alone. That hid a real caller where the other probe was not running ([buoys-7](buoys-7.md)), and was reverted.

**Rejected,** by reading. Letting a flow match both directions would hide a real call the other way.

**Left to try.** Have the client's probe say that it counts the connection. It does not know which connections another machine has joined midway, so the server's probe would have to state them, and hold its witness for the reply. That was not built.

**Test.** Its script in `test/known`, which is expected to fail.
