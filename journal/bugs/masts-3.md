# masts-3: a refusal's advice gave a wrong callee

**Found by** a tester, as masts-3. It was in no release.

**Showed.** A log with a column `upstream_router` was refused, and told to put that in the place of `dst`.

**Cause.** A name that only suggests the callee after a NAT got the message of one that is known to be that.

**Fix.** For such a name, the message says to use the column if it is the true callee, and otherwise to take it out.

**Cost.** None.

**Test.** `TestOnlyAKnownNameIsSaidToBeTheTrueCallee` in `internal/tools/records`, which fails without the fix.
