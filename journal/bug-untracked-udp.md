# Untracked UDP from a low port was drawn backwards

**Found by** a reading of [the fix of paths-1](bug-paths-1.md). It was not in 0.5.0.

**Showed.** A client on port 800 called a server on port 2049, and conntrack did not track that. The server was the counted caller of its client. With no replies, nothing showed.

**Cause.** With no entry and no remembered call, the ports were the only vote.

**Fix.** The order in which the probe saw the two ends speak must agree with the ports. Otherwise the datagrams are undirected, as they are when conntrack contradicts the ports.

**A first attempt** remembered the first speaker for every port of the other address, as calls are. One reply just after the probe's start then left all later calls of that client undirected.

**Cost.** An untracked stream that is older than the probe stays undirected if its server is heard first, as in 0.5.0. The memory takes up to 5 MB.

**What can't be known.** If such a stream's client is on the lower port and its server is heard first, the probe gets the very packets of a new call the other way.

**Test.** `TestUntrackedExchangeIsNeitherTurnedRoundNorHidden` plays 3,000 generated exchanges, and fails without the fix.
