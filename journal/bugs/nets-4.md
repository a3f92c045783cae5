# nets-4: after the upgrade, two firewalls' log went in once and was then refused

**Found by** a tester, as nets-4.

**Showed.** 16 of 28 calls counted. It was in no release.

**Cause.** The witnesses that this release makes of 0.5.0's rows became an import whose digest was chained to the file's last part. That changes as the file grows.

**Fix.** Records of rows that a finished command had read are chained to nothing.

**Cost.** None.

**Test.** `TestWitnessesOfRowsThatAnEarlierReleaseImportedAreKnownAgain` in `internal/tools/importer`, which fails without the fix.
