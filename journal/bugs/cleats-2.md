# cleats-2: a renamed source left its gateways unresolved

**Found by** a tester, as cleats-2.

**Showed.** For 110 s after `--cluster` was set, with no notice. The fix of [kube-7](kube-7.md) caused it.

**Cause.** The agent did not read a listener with port 0 back from its directory, so a restart forgot that a gateway was its own.

**Fix.** It reads every listener that has a service. The tester's run was not repeated.

**Cost.** None.

**Test.** `agent/internal/ledger/routeclaims_test.go`.
