# bugles-7: a restore lost a pod's calls from before its node was briefly silent

**Found by** a tester, as bugles-7.

**Showed.** 24 of 65 calls since the backup were `unsure`.

**Cause.** The silence parted the pod's claim, and the source forgot the earlier part, so its listing lacked it.

**Fix.** A tenancy of an assigned address or a machine keeps its last 16 claims, whatever has parted them.

**Test.** `TestAListingHasTheTimeBeforeAMachineWasUnreachable` in `agent/internal/ledger`.
