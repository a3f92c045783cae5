# kube-16: setting `--local` gave the last 95 s to the other cluster

**Found by** a tester, as kube-16.

**Showed.** East's calls from before the change were final as those of west's pod.

**Cause.** East's claims were withdrawn from the stated progress on, which left west the only claimant.

**Fix.** Two claims that name no pod hold each such address in the old network until the change. The real leases can't stay, as late reports would not correct them. A lease to `(unattributed)` failed, being only for ranges. Claims at the stated progress alone failed too: the source's own later acquires ended them.

**Cost.** Four or more events for each address, once. A probe that is restarted after its lease source still sends in the old network until then, so the manual has the probes go first.

**Test.** `TestAddressThatLeavesItsNetworkIsNotFreeThereBeforeTheChange` in `agent/internal/ledger`, which the code without the fix does not pass.
