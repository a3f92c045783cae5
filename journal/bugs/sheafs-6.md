# sheafs-6: a log that 0.5.0 had imported repeatedly was refused after the upgrade

**Found by** a tester of [origins](../import-origins.md), as sheafs-6.

**Showed.** Through [loads-6](loads-6.md), 0.5.0 had imported a log's start many times under `--distinct`. After the upgrade the log went in once, and was then refused for 11 days.

**Cause.** The digests found the two short imports at its start. The long one then lacked their rows, so its origin was rejected, and its other rows passed for new.

**Fix.** An origin that has all the rows of the imports before it takes their place, as a longer digest does.

**Cost.** Two more passes over such a log.

**Test.** `TestAnOriginTakesThePlaceOfAShorterImportThatItsFileBeginsWith` in `internal/tools/importer`.

**A remainder.** While the first short import had expired and the second had not, the second's origin came first, and the log was refused. Now an origin whose rows all lie in the longest one's is passed over, if that has each row of its range. That costs one more pass. The test is `TestALogThatWasImportedRepeatedlyIsKnownWhileItsImportsExpire` in `internal/tools/importer`, which fails without the fix.

`loads/days.py` in `test/known` could not have passed, since it also blamed this release for what 0.5.0 had counted twice. It now judges such a log from the upgrade on.
