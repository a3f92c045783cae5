# stewards-8: the schedule did not take a backup with a damaged start for damaged

**Found by** a tester, as stewards-8.

**Showed.** With a byte of the newest backup's first block flipped, the schedule waited out `--every`, and then deleted a good backup in its place.

**Cause.** That one refusal did not wrap `ErrDamaged`.

**Fix.** It does. Every refusal of an archive's bytes now is that error, except where the manifest names a later version, whose checksums this release can't read.

**Test.** `TestNoDamageChangesWhatIsRead` in `internal/node/backup` asks for that error after a flip or a cut at each byte.
