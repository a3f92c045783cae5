# buoys-1: a server's lone push left its client's later calls uncounted

**Found by** a tester, as buoys-1.

**Showed.** The client had its own conntrack entry and an ephemeral port, and its calls failed. They were on no edge. It came with [the second fix of untracked-udp](untracked-udp.md).

**Cause.** A sender that had spoken second stayed undirected, whatever conntrack and the ports said.

**Fix.** That doubt holds only for a datagram with no entry, or one that is read late. Its failure is then still witnessed.

**Cost.** A server on the higher class of port that makes a new entry is taken for the client, as in 0.5.0. The script of that name in `test/known` shows it.

**Test.** `TestDatagramsDirection` and `TestEitherOfTwoUntrackedPeersMayBeTheCaller`.
