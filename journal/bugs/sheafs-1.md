# sheafs-1: while handshakes failed, each rotated capture needed all the earlier ones

**Found by** a tester of the fix of [excerpts-9](excerpts-9.md), as sheafs-1. That fix caused it.

**Showed.** With a SYN repeated across each rotation, `--skip-covered c1 c2` was refused for want of c0, though c1 was in.

**Cause.** The check asked whether the joined file resumes a handshake, and not whether its new flows do.

**Fix.** Only handshakes in a new piece's own windows count.

**Cost.** If a retry is alone in its window, no import covers that, and c0 is still needed: the retry would count again.

**Test.** `TestACaptureNeedsOnlyTheOneBeforeItThoughEachCutHasAHandshake` in `internal/tools/importer`.
