# darns-9: a healthy move to a few lasting connections got a warning

**Found by** a tester of the fix for [darns-6](bug-darns-6.md), which caused it.

**Showed.** Hours after the move, the old backend "may be down".

**Cause.** The new one had under five flows, and was not seen again.

**Fix.** A service that is first reached in the old one's last window, or the next, is its successor.

**Left.** A proxy that has no flow at all after such a move, not even a lookup, pages for the old backend. It has the flows of one that tried a spare once and gave up.

**Cost.** A proxy whose first lookup of the day falls in those windows gets no warning. It has the same flows.

**Test.** `TestHealthyPoolsGetNoWarningBehindAFrontWithNoAddressOrAfterAMove` in `test/e2e`, which has such a move now, and fails without the fix.
