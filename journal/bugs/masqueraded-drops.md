# A masqueraded caller's dropped datagrams looked good

**Found by** the tester of [lanes-4](lanes.md), whose fix left it. A reading showed that it needs no published port, and the real programs confirmed that.

**Showed.** A firewall on the callee's machine dropped 10 datagrams. The final answer had 10 good flows and no sign of a failure.

**Cause.** Only that machine sees them fail. Its failed witness names the masquerading machine, whose translated witness drops it.

**Fix.** That probe states a name for the window, the sender and the socket. The caller's probe asks about the name, and on a match sends a failed witness for the real caller. The answer is then that of a caller with no masquerade.

| Other option, judged by reading | Verdict |
|---|---|
| Let no translated witness drop a failed one | It names the machine and not the caller, and 0.5.0's stored windows would differ from their recomputation |
| Give the outcome with a published port's forwards | It would make the flow itself failed, but only calls to published ports wait for those |

**A first version** waited for late probes as the other checks do. By reading, every machine that masquerades UDP would then be 30 s behind as it starts.

**A regression,** which a tester found as sheafs-3: the name had no network, so one network's drops marked another's healthy caller at the same addresses. It now has those of both ends, as `TestDatagramsThatAreStoppedInOneNetworkDoNotFailInAnother` shows.

**Cost.** Such a machine's progress trails by up to 5 s more, and a machine that drops datagrams stores a description in each window.
All guests that sent to the socket in that window are possible failed callers, even if only some of the datagrams were dropped.

**What stays.** See [sheafs-4](sheafs-4.md).
A failure at a machine's own port is also hidden if its caller uses a published port of that machine in the same window, since witnesses are [matched by service](../kinds-of-record.md). The fleet test's first version showed that.

**Test.** `TestMasqueradedDatagramsThatTheirCalleesMachineDropsAreFailedPossibleCalls`, and `TestMasqueradedDatagramsThatAnotherMachineStopsAreWitnessedAsFailed` on generated calls.
