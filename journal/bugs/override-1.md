# override-1: after an override, status said healthy while a node was down

**Found by** a reading, and listed in 0.5.0's known issues without an id.

**Showed.** A node that was told to start without a dead peer said that all was well for a second or two.

**Cause.** Status went by the roster, which records a silent node only after the restarted one has a leader.

**Fix.** From [the work that was set aside](../set-aside.md): the override is the operator's word that the peer is down, and status says so until the peer is heard.

**Cost.** None.

**Test.** `TestRestartedNodeWaitsForASilentPeerUntilOverridden` in `internal/cluster/replica`.
