# fuzz-3: a shard's answer of version 8 did not equal its own copy in version 9

**Found by** `FuzzDecodePart`, by chance, in a run of CI. Its only seed was of version 9, so the fuzzer had to change the version and cut the end off together.

**Cause.** A list that version 8 lacks was read as nil, and an empty one as an empty slice. No code tells them apart, so no answer was wrong.

**Fix.** An empty list of numbers is read as nil.

**Cost.** None.

**Test.** `FuzzDecodePart` has a seed for each version that it reads. That of version 8 failed before the fix.
