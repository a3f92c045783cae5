# holds-6: `LeaseSource.Close` at a replaced cluster returned nil

**Found by** a tester, as holds-6.

**Showed.** The new cluster awaited a listing for ever. Another tester found it as stores-3. It came with the fix of [backup-5](bug-backup-5.md).

**Cause.** A source that must list can't end, and `Close` did not look.

**Fix.** It returns an error that says to list.

**Cost.** The hold stays until the source lists or is retired, so this tester's script still shows it, and it stays among the known issues.

**Test.** `TestCloseFailsWhileTheClusterAwaitsAListing` in `client`, which fails without the fix.
