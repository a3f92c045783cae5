# heirs-3: a `List` that came first at an empty cluster gave lost tenants to a range

**Found by** a tester, as heirs-3, in the fix of [shifts-1](shifts-1.md).

**Showed.** A lost tenant's 9 calls were final under a range's name, with no notice.

**Cause.** The request that begins a listing named no cluster.

**Fix.** It names the last one, as all others do. That costs nothing more.

**Test.** `TestAListThatComesFirstAtAnEmptyClusterTellsOfTheLostTime` in `internal/leases/control`.
