# nets-8: exports of two precisions counted a second's calls twice

**Found by** a tester, as nets-8.

**Showed.** Under `--skip-covered`, 6,000 calls were final as 6,049.

**Cause.** An import with whole seconds covered only up to the start of its last second.

**Fix.** If only one of the two begins and ends on whole seconds, the import covers its first and last seconds whole. Flows after its last time are refused, since skipping them would lose calls if its times were exact.

**Cost.** Such a file must be rewritten with the other's precision, or cut. The tester's script does not allow for a refusal, and so times out.

**Test.** `TestExportsOfTwoPrecisionsThatShareASecondAreRefused` in `internal/tools/importer`, which fails without the fix.

A tester of the fix found [reels-6](reels-6.md).
