# holds-6: `LeaseSource.Close` at a replaced cluster left a hold

**Found by** a tester, as holds-6.

**Showed.** The new cluster awaited a listing for ever. Another tester found it as stores-3. It came with the fix of [backup-5](backup-5.md).

**Cause.** A source that must list can't end, and `Close` did not look.

**Fix.** A cluster that has nothing of a source has nothing stale of it, so a `last` ends it there. It must list if it comes back. Where a listing is awaited, `Close` returns an error that says so.

**Rejected.** Only returning the error. The hold stayed.

**Cost.** The source's addresses are unattributed at the new cluster. `MustList` is true after such a `Close`.

**Test.** `TestASourceMayEndAtAClusterThatHasNothingOfIt` in `internal/leases/control`, and `TestCloseFailsWhileTheClusterAwaitsAListing` in `client`.
