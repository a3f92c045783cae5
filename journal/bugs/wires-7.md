# wires-7: a pod that gets a dead machine's address marks windows as lost and doubled

**Found by** a tester, as wires-7.

**Showed.** A machine's probe was killed and passed over, and a pod elsewhere had its address. The pod's calls counted once, but their window had `flows_lost` and `probe_blind`.

**Cause.** A quiet probe's claim to its own addresses has no end, since it may be a guest's that will yet report its backlog.

**Open.** Ending the claim once closing has passed the probe over was weighed, and not built. A guest's probe that then resumes reports into the windows that are still open, whose calls the host's audit has already let go. That trades a needless notice for a double count with none. Retiring the dead source ends the notice.

**Cost.** None.

**Test.** None.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.
