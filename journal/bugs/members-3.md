# members-3: a node that met itself could not go back to 0.4.0

**Found by** a tester, as members-3. It came with the fix of [upgrade-2](upgrade-2.md), and was never released.

**Showed.** One node was upgraded too early, and its `--peers` named it by another spelling. It marked its store as the new release's.

**Cause.** It greeted that address, and took its own frame for a peer's of its release.

**Fix.** A node that knows its cluster drops the frames of its own opening.

**Cost.** None.

**Test.** `TestANodeAmongAnotherReleaseSaysSoAndCanGoBack` in `internal/cluster/replica`, whose node now reaches itself under an alias.
