# Fleets with mixed real calls, against their truth

Three machines with probes ran in network namespaces, beside a cluster of three nodes. On each, a pod, a masqueraded container and the machine itself made TCP, pooled, refused, dropped, UDP and DNS calls.
Those went to pods, and through published ports with one or two backends. The *full* fleet added a caller with no probe, and a load balancer with a route that keeps its caller's address.

Each client recorded who answered, and each final window was compared with that, pair by pair. No call began in a window's first 0.5 s or last 1.5 s.
A fault hit one probe 20 to 45 s after the last, and lasted for 0.3 to 40 s. Each row is one run.

| Build | Fleet | Faults | Seed | Calls | Windows | Exact | With a notice | Different in silence |
|---|---|---|---|---|---|---|---|---|
| Before [lanes-8's fix](bugs/lanes-8.md) | Plain | None | 4 | 4,164 | 12 | 12 | 0 | 0 |
| With its first part | Full | None | 1 | 7,549 | 20 | 20 | 0 | 0 |
| | Full | Kill, pause, stop | 2 | 15,298 | 40 | 26 | 28 | 0 |
| With that of [dropped datagrams](bugs/masqueraded-drops.md) too | Plain | None | 4 | 4,164 | 12 | 12 | 0 | 0 |
| With all of both | Full | None | 5 | 7,648 | 20 | 20 | 0 | 0 |
| | Full | Kill, pause, stop | 6 | 15,355 | 40 | 19 | 30 | 0 |
| | Plain | Kill | 8 | 10,385 | 30 | 15 | 29 | 0 |
| | Plain | Pause, stop | 9 | 10,345 | 30 | 19 | 18 | 0 |
| | Full | One call left out of the record | 7 | 1,122 | 3 | 2 | 0 | 1, as planted |
| Those nodes, with the agents of 0.5.0 | Full | None | 10 | 3,717 | 10 | 10 | 0 | 0 |

Seed 1 failed: its live answers had `uncounted_calls`, for the balancer's caller. The second part of lanes-8's fix ended that, and no other run without a fault had any warning.
That caller is still listed as possible beside its edge, which the check has allowed since. It also no longer reads live answers before the first calls.

Notices reach further than the differences do. With kills, 14 of the 15 exact windows had one, so those runs leave few windows in which a silent difference could show.

## With kept UDP sockets

`test/known/lanes/mixed-fleet.py SEED WINDOWS [FAULT...]` plays the plain fleet, and adds a UDP socket that each client uses once in every window. It has no caller without a probe, and no balancer.
A paused probe can't date its machine's own datagrams, and that notice covers every difference in the pause. So some runs have only the guests' calls.

| Agent | Callers | Faults | Seed | Calls | Windows | Exact | With a notice | Different in silence |
|---|---|---|---|---|---|---|---|---|
| Before [the fix for paused streams](bugs/paused-streams.md) | All | Pause | 106 | 6,118 | 20 | 11 | 16 | 0 |
| | Guests | Pause | 107 | 4,757 | 24 | 17 | 7 | **3** |
| With that, and the fixes up to [quays-2](bugs/quays-2.md) | Guests | Pause | 107 | 4,757 | 24 | 22 | 7 | 0 |
| | All | None | 100 | 1,264 | 4 | 4 | 0 | 0 |
| | All | None | 101 | 9,397 | 30 | 30 | 0 | 0 |
| | All | Kill, pause, stop | 102 | 11,154 | 36 | 18 | 30 | 0 |
| | All | Pause | 103 | 10,919 | 36 | 18 | 25 | 0 |
| | All | Stop | 104 | 11,036 | 36 | 18 | 31 | 0 |
| | All | One call left out of the record | 105 | 823 | 3 | 2 | 0 | 1, as planted |
