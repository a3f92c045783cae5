# hulls-5: a node whose reads hung still kept its leads, once it had a snapshot

**Found by** a tester of the first fix of [vaults-4](vaults-4.md), as hulls-5.

**Showed.** Finality was 202 s behind, and status was healthy. With reads of 1 s each, corrections were 70 s behind.

**Cause.** Only the log's reads were watched, and all that would read it hung on other files first.

**Fix.** Reads of all files are watched, in place of the log's. The tester's run then had finality at most 20 s behind.

**Cost.** That of vaults-4.

**Left.** Reads of other files that are slow, but end within 5 s, count for nothing. No fix was tried.

**Test.** That of vaults-4. `test/known/crews/hung-read.py 1s` is expected to fail.
