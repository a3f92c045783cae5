# kube-3: after a reboot, an init container's calls went to the previous tenant

**Found by** a tester, as kube-3.

**Showed.** Two pods came back with each other's addresses, reported late. One's calls were final as the other's.

**Cause.** Any run that began before the last snapshot was taken for one at the old address, and the newcomer's earlier runs kept nobody off.

**Fix.** A tenancy records the last time at which it is proven to have run, and only runs that began by then date its end. A restarted pod keeps others off from its last proven time elsewhere, but not off time in which they are proven to have run.

**Cost.** The init run is unattributed.

**Test.** `TestRunsAfterARebootAreNotThePreviousTenants` in `agent/internal/kube`, which the code without the fix does not pass.
