# probe-26: calls to a late probe's port ended at the machine in silence

**Found by** a tester, as probe-26.

**Showed.** A new machine's probe reached the cluster after 30 s. The 20 calls to its port in that time were final on the machine.

**Cause.** An address that no probe had stated was taken as direct, and never checked again.

**Fix.** Such calls stay unchecked for a minute, and get a notice if a forward turns up. A probe that is later than that gives the notice itself. They still end at the machine: to hold them, every first call to a pod or an unprobed server would have to wait a minute too.

**Cost.** A socket whose port number is forwarded somewhere stays in the checks for a minute.

**Test.** `TestLateProbesForwardGivesANotice` in `agent/internal/probe`.
