# reels-8: a server was a possible caller of its counted client

**Found by** a tester, as reels-8. It came with [the fix of older-than-conntrack](bug-older-than-conntrack.md).

**Showed.** Only the server's machine had missed a handshake. The client's probe counted the connection, and the map also listed the reverse as possible.

**Cause.** An undirected witness is matched in each direction by itself.

**Fix.** A probe need name only the ends that no other probe will. If just one end is on an ephemeral port, and has another probe, this one witnesses that end alone. The ports only share out the work:
the other probe counts the connection, or witnesses the true client, or names both ends.

**Rejected,** by reading. Letting a flow match both directions would hide a real call the other way. So would sending nothing wherever the other end has a probe, if both machines missed the handshake.

**Cost.** If the ephemeral port is the server's, and its probe is not running, the client is not named. The window has `flows_lost` either way.

**What stays.** The needless row, if both ports are ephemeral or the client's is not.

**Test.** `TestConnectionThatAMachineJoinedMidwayKeepsItsCaller`, and the scene `server-is-possible-caller` of `test/known/lanes/unseen.py`.
