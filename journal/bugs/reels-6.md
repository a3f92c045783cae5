# reels-6: an export with whole seconds lost the second that it shared with an exact one

**Found by** a tester of the fix of [nets-8](nets-8.md).

**Showed.** Under `--skip-covered`, 6,000 calls were final as 5,975, with no notice.

**Cause.** Only a time after the known import's last was refused, and a truncated one never is.

**Fix.** That order is refused too.

**Cost.** That of nets-8.

**Test.** `TestExportsOfTwoPrecisionsThatShareASecondAreRefused` in `internal/tools/importer`.
