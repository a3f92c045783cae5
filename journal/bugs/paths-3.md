# paths-3 and hosts-7: calls from and to a guest whose probe had stopped had no notice

**Found by** testers, under those ids.

**Showed.** Calls to the guest's published ports ended at the guest (paths-3). Its own calls were counted by nobody until its host's next query (hosts-7).

**Cause.** The host left those calls to the guest's probe, and kept no record that it had.

**Fix.** The host keeps their times until an answer shows that the probe was still running, and progress waits for that. Otherwise their windows get a notice. So do later calls to that guest, until its address is on a newer link. [The design](../probe-checks.md) has what else was tried.

**Cost.** A host with such guests trails by one query.

**What stays.** A port of a machine that never had a probe. Its caller's probe sees the same packets whether the machine serves or forwards it. So the caller's answer and the whole map still end at the machine. They warn with `callee_unprobed` if its lease says that it is one, as `node:NAME`. Under any other name, it has the flows and leases of a managed database beside an idle service. The backend's answer warns with `callee_unprobed` if it has no caller and no address on a probed machine, or while a machine that leases name has no probe. It goes by the service's present addresses, so one that has since moved to a probed machine can still get an all-clear. The work that was set aside logged such stays, which was not taken: it made a service with a virtual IP warn for good.

**Measured.** Ten calls went to a machine's port that served them, and ten to the same port as it relayed them to a container, as Docker's proxy does. The caller's card carried 100 TCP packets each time, alike in addresses, flags, lengths and TTL.
With the same leases, no rule can draw both right. A warning would be true of both, but also of every call to a machine with no probe. Nothing more was tried for a backend that has moved.

**Test.** `TestServiceBehindAMachineWithNoProbeGetsNoAllClear`, `TestCallsBeforeAHostHearsThatAGuestsProbeStoppedAreNoticed` and `TestCallsAreFollowedThroughPublishedPortsOfAndFromProbedGuests`.
