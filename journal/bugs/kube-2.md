# kube-2: orphaned pods were renamed

**Found by** a tester, as kube-2.

**Showed.** After `--cascade=orphan`, calls to `db` were final as calls to `db-0`.

**Cause.** With no owner reference, the pod's own name was taken as sure.

**Fix.** A pod with a generated name, or a ReplicaSet or Job with its maker's mark, keeps the name on record when it has no controller.

**Cost.** An orphan that the source never saw with its controller, or that is on its node's network, has no record and goes by its own name.

**Test.** `TestOrphansKeepTheirNames` in `agent/internal/kube`, which the code without the fix does not pass.

**What is left** shows in `test/known/pods/owners.py orphan`, which is expected to fail.
