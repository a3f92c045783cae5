# taps-3: a disk stall stops the audit, and calls to published ports end at the machine

**Found by** a tester, as taps-3.

**Showed.** With the callee's disk frozen, NodePort calls were final as calls to the node, with `probe_blind`.

**Cause.** A regression from 318accef. The samples were synced in the goroutine that carries the publisher's statements.

**Fix.** 318accef is undone, so the samples are in memory only.

**Cost.** [fleets-2](fleets-2.md) is open again.

**Test.** The tester's script. There is no Go test, since the code is gone.

**Since 0.5.0** [no probe hides a call](../probe-witnesses.md). That decision also deals with fleets-2.
