# hosts-6: on a busy machine, short answers lacked a caller that only witnesses showed

**Found by** a tester, as hosts-6.

**Showed.** Of 11 ranges of 30 s, 6 did not list a caller that came through a load balancer every 10 s.

**Cause.** Past 256 witnesses in a window, each was repeated only once a minute, and an answer reads only its own range.

**Fix.** Every window that has a call has its witness.

**Rejected.** Listing the witnesses of the minute before. That shows callers in ranges without them, and misses an address's next tenant.

**Cost.** By arithmetic, a machine with 250 calls a second from 3,500 addresses sends 0.7 witnesses for each call, where it sent 0.25.

**Test.** `TestBusyMachineSendsEachWitnessOnceInEachWindow`.
