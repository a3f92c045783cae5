# limits-6: after a port scan from a proxy, "what calls checkout" hung

**Found by** a tester, as limits-6.

**Showed.** A proxy had called 10,000 ports of a gateway within the hour. The question had no answer in 40 s.

**Cause.** `Candidates` found the proxy's backend once for each of its habits, and each time walked them all. Following hops did the same for each of the proxy's own ports.

**Fix.** Habits list each proxy once for each service. A proxy with many habits is judged from the window's own hops. A run of hops remembers the backends that it has found. With all 65,535 ports, the answer took 0.25 s.

A shard's reading also had no deadline, and went on after its asker had left: see [old-5](old-5.md).

**Cost.** None measured.

**Test.** `TestAPortScanCostsItsPortsOnce` in `internal/count/collapse`.
