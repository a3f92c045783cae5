# tails-30: with Cilium's socket tracing off, windows lacked `refusals_unseen`

**Found by** a tester, as tails-30.

**Showed.** A final window had no notice.

**Cause.** Only a socket event gave it.

**Fix.** So do `bpf-lb-sock` and `kube-proxy-replacement`, which turns that on, unless `bpf-lb-sock-hostns-only` spares the pods.

**Test.** `TestSettingsThatBalanceAtTheSocketGiveTheNoticeWithNoSocketEvent` in `agent/internal/hubble`.
