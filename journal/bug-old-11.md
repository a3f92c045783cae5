# old-11: a probe that is over 30 s late gives others a needless notice (open)

**Found by** `BenchmarkFleet` on an overloaded machine, as old-11.

**Showed.** A dozen probes stated their ranges over 30 s after the rest, and most of the fleet said `probe_blind`.

**Cause.** Until a probe first speaks, the cluster knows the same of its machine as of one that has none. The others wait 30 s, and a notice is never taken back.

**When it is needless.** If the late probe was not yet watching, its calls are missing. If it was, they are missing from every window that has closed, which may be any that is 30 s old. The notice is needless only if something else, such as late leases, kept the windows open until the probe was heard.

**Designs that were rejected.** None was built.

| Design | Why not |
|---|---|
| Wait longer, or for as long as probes keep arriving | A large fleet's progress does not wait for the audit. Windows would close without the late probe, which would then vouch for that time, and a true notice would be lost. Answers would also be silent for longer about a machine that has no probe |
| Wait until the window is about to close | A large fleet already asks only that often. A small one would gain only while leases are late |
| Store each doubted address, and decide as the window closes | This would be right. It needs new state in the flow logs and in control, and `probe_blind` as a warning that leaves no notice |

**Changed.** The notice no longer says only that the other probe was not running: it may have yet to reach the cluster.
