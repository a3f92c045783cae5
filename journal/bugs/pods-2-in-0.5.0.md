# pods-2: a dead node's pod got the calls of a job whose address was never reported

**Found by** a tester, as pods-2.

**Showed.** A job ran at the address of a pod whose node was `Unknown`, and reported no address. Its 8 calls were final as that pod's. A random play showed the same at a dead node's own address.

**Cause.** Only a tenancy that had ended gave up its unproven time to such a stray. One that lasts waits for its end to be reported, which from a dead node is never.

**Fix.** All of an unreachable holder's time since its last proof is unproven, and that goes for the node too. A node's address is spared if the stray's own node gives its pods addresses from a range that lacks it.

**Cost.** Calls to a dead node and its pods are unattributed while a stray may have had their addresses.

**Test.** `TestDeadNodeAndItsPodsKeepNoTimeThatAnUnreportedPodMayHaveHad` in `agent/internal/kube`.
