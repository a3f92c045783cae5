# tally-12: a refused sender's flows got final owners

**Found by** a tester, as tally-12.

**Showed.** Two schedulers shared a name. Answers said that nothing settled, but after `pass-over` the refused one's calls were fixed as `internet`'s, and all its leases came too late.

**Cause.** A contested source was passed over with only its holder's scope. Waiting for `slack` as well had since put that off by 90 s, which hid it from the script.

**Fix.** A contested source is never passed over. If it was already, the cluster's fixed time stands still, from cluster version 9 on.

**Cost.** Two senders under one name stop all settling until one goes, as the manual says. Flows wait on disk meanwhile.

**Test.** `TestNoLeaseOfARefusedSenderIsTooLateUnderItsOwnName` in `internal/leases/control`. It replaces a test that asked for the source to be passed over.
