# crates-1: `--distinct` refused two logs that grew alike

**Found by** a tester of [the refusal of copies](distinct-copy.md), as crates-1. That fix caused it.

**Showed.** Two workers' logs each gained the same two rows in a minute. That import and all later ones were refused.

**Cause.** Only the new rows of each were compared.

**Fix.** A file must begin with all the other's rows, from its first. Logs that have grown from different imports are not compared.

**Cost.** The pass is over the whole file.

**Test.** `TestDifferentLogsThatGrowAlikeAreDistinctButACopyOfOneIsNot` in `internal/tools/importer`, which fails without the fix.
