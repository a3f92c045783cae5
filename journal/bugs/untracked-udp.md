# Untracked UDP from a low port was drawn backwards

**Found by** a reading of [the fix of paths-1](paths-1.md). It was not in 0.5.0.

**Showed.** A client on port 800 called a server on port 2049, and conntrack did not track that. The server was the counted caller of its client. With no replies, nothing showed.

**Cause.** With no entry and no remembered call, the ports were the only vote.

**Fix.** The order in which the probe saw the two ends speak must agree with the ports. Otherwise the datagrams are undirected, as they are when conntrack contradicts the ports.

**A first attempt** remembered the first speaker for every port of the other address, as calls are. One reply just after the probe's start then left all later calls of that client undirected.

**What that left,** by reading and then on the real programs. A stream that is older than the probe was still drawn backwards if its client is on the lower port and its server is heard first.
So was a tracked one whose entry had gone as a paused probe read it.

**The second fix.** Who speaks first counts only once the probe has missed no sample for 10 minutes, which is how long it takes an exchange to last. It need not wait if that address has called that socket before,
or if it only witnesses the call. A sender that conntrack has shown answering, that spoke second, or that was heard too soon, stays undirected until it has an entry of its own that is read in time. At first not even that would do ([buoys-1](buoys-1.md)).

**Failed attempt.** Waiting only 10 s for an ephemeral port left a server on port 45000, which pushed each 25 s, as its client's caller.

**Cost.** An untracked exchange that is first heard in those 10 minutes stays undirected, as all did in 0.5.0. The memories take up to 15 MB.

**The third fix.** A call whose entry is taken to have expired unread is held until the probe has caught up. If a later datagram of its exchange is read in time and has no entry either, all of them are undirected.
That delays such calls by about a second. `TestUntrackedPushesThatAPausedProbeHearsFirstGetNoDirection` shows it.

**What stays** is an exchange with no such later datagram. A datagram from an ephemeral port that is read over 30 s late needs only 10 s of watching. Its entry has expired, so an ordinary call during a pause and a quiet old stream's push give the same inputs.
Doubting both would take the former out of the totals again (hosts-9). NFLOG can attach conntrack's entry to each packet, which would tell them apart. That was not tried, as every packet would take more of the kernel's queue.

**Test.** `TestUntrackedExchangeIsNeitherTurnedRoundNorHidden` plays 3,000 generated exchanges, and `TestServerThatPushesNeverBecomesTheCaller` 5,000. Each fails without its fix.
The scenes `old-untracked-stream` and `stream-read-late` of `test/known/lanes/unseen.py` failed before the second, and now pass.
