# paths-7: direct calls hid those through a load balancer

**Found by** a tester, as paths-7.

**Showed.** The backend's count lacked the calls through a balancer with no probe and no route, and nothing said so.

**Cause.** Witnesses are matched by service, so the direct flows accounted for them.

**Fix.** The caller's probe states a hash of one handshake to each address in `--unprobed`, in each window. The backend's probe asks about those that it took. A match gives a notice. [The design](probe-checks.md) has what else was tried.

**Cost.** Descriptions change in each window.

**What stays.** A balancer that is not in `--unprobed`, UDP, connections older than the probes, and fleets of over 2,500 probes.

**Test.** `TestCallsThroughABalancerAreNoticedBesideDirectOnes` and `TestCallsThroughABalancerThatKeepsTheirAddressAreNoticed`.
