# tools-2: a node upgraded alone waited without saying why, and could not go back

**Found by** a tester, as tools-2.

**Showed.** One node of three was restarted with the new release. It said that it waited for its peers to confirm its disk, and 0.4.0 then refused its directory.

**Cause.** The refusal of another protocol version reached only the log. The identity was marked with the new version as the store was opened.

**Fix.** The status names the addresses at which another release runs. The identity is marked when the first frame comes, or at an override, and nothing is added to the store before either.

**Cost.** The upgrade still takes a stop of all nodes. Two upgraded nodes that meet can't go back.

**Test.** `TestANodeAmongAnotherReleaseSaysSoAndCanGoBack` in `internal/cluster/replica`. `TestAPeerOfAnotherReleaseIsNamedWhileItRuns` in `internal/cluster/mesh`.
