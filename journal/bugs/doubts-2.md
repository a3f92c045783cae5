# doubts-2: a new source took a passing refusal of CiliumNodes for their absence

**Found by** a tester, as the rest of [doubts-2](doubts.md).

**Showed.** A source that first started while the API server was loading its roles did without CiliumNodes for 30 s. Nodes then lacked the addresses from which they call pods.

**Cause.** Only a source that had been served them waited a refusal out.

**Fix.** One that has no cursor waits too. A 404 still counts at once, since every cluster without Cilium gives it.

**Cost.** A first start takes 30 s longer if the account may not read CiliumNodes.

**Test.** `TestNewSourceWaitsOutARefusalButNotAnAbsence` in `agent/internal/kube`.
