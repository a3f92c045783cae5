# paths-7: direct calls hid those through a load balancer

**Found by** a tester, as paths-7.

**Showed.** The backend's count lacked the calls through a balancer with no probe and no route, and nothing said so.

**Cause.** Witnesses are matched by service, so the direct flows accounted for them.

**Fix.** The caller's probe states a hash of one handshake to each address in `--unprobed`, in each window. The backend's probe asks about those that it took. A match gives a notice. [The design](../probe-checks.md) has what else was tried.

**Cost.** Descriptions change in each window.

**Two holes in that fix.** Datagrams had no name. One is now known by its sender's socket, its IP id or flow label, and its first bytes. And a reading showed that the backend asked only about each caller's least name, which a direct call
could take: one balanced call after 200 direct ones had no notice on the real programs. It now asks about every call, up to 8,192 at a time, which adds up to 128 KB to a query. `TestOneCallThroughABalancerIsNoticedAmongManyDirectOnes` has both.

**Connections older than the probes.** The two probes sample different packets, and the caller's socket alone is no name, since one port may call the balancer and the backend at once. The top bytes of the sequence and
acknowledgement numbers tell those apart, but for one pair in 65,536, and change only each 16 MB. So they are a sample's mark. One match lasts for as long as the connection is busy.
That adds up to 256 names to a description, and busy connections may take half of the 8,192. `TestConnectionThroughABalancerIsNoticedThoughNoProbeSawItOpen` shows it.

**What stays.** A balancer that is not in `--unprobed`, an old connection that always carries many megabytes a second, datagrams with no IP id or flow label, backends with more calls than that, and fleets of over 2,500 probes.
For a balancer that is not listed, every probe would have to state a name for every socket that it calls.

**Test.** `TestCallsThroughABalancerAreNoticedBesideDirectOnes` and `TestCallsThroughABalancerThatKeepsTheirAddressAreNoticed`.
