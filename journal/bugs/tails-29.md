# tails-29: a Cilium node that came and went while the follower was down left no notice

**Found by** a tester, as tails-29.

**Showed.** None of its 400 calls counted.

**Cause.** A break was proven whole by the nodes from before and after it. Relay has no word of any other.

**Fix.** A break of over 20 s gets `probe_blind`. Its inputs are the same with and without such a node, so the answer claims neither. Kubernetes forgets a deleted node too.

**Cost.** A slow restart has a notice, though all its calls count.

**Test.** `TestEachFaultCostsOnlyWhatItMust` in `agent/internal/hubble`. It had wanted no notice after a stop of 200 s. It now wants one there, with no call lacking, and none after 17 s.
