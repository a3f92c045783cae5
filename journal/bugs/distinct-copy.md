# Under `--distinct`, a log and its longer copy both counted

**Found by** a reading of deleted tests, in [k-59](k-59.md).

**Showed.** 101 calls counted as 201. A test of 0.4.1 wanted a refusal.

**Cause.** The flag turned off the comparison of a command's files, but for those with the very same flows.

**Fix.** Two files that share more than one whole second are refused if one begins with all the other's flows, or has its first or last two with source ports. Those are the signs that already tell a copy across commands and feeds.

**Cost.** Two passes over the files that share time. Different logs that are so alike must be joined into one file. Other repeats are still left to the user's word.

**Test.** `TestCopiesOfOneLogAreRefusedThoughCalledDistinct` in `internal/tools/importer`, which fails without the fix.
