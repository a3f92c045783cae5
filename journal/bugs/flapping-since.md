# A flapping outage was dated from a failure that began nothing

**Found by** the fault test's rule `fronts`, in the run `moves` of [its first whole run with a front](../fault-runs-0.5.1.md).

**Showed.** A caller's calls all failed in one window of four, from 10:15:00 on. Those windows had 9, 11, 2, 3, 7 and 19 calls. Final answers gave `since` as the window with 2, only 30 s after the one with 11.
By the manual, a spell starts at its first failure, or after a minute that was too good to be part of it.

**Cause.** The search goes back to such a minute, and took the oldest failure inside it for the start. That is right where an outage begins with a few failures. But nothing checked the minute before that failure.

**Fix.** A failure starts a spell only if a minute or more before it is not failing. Otherwise the next one is tried. No other attempt was made.

**Cost.** The search may need up to a minute more of the series before it is sure. That was not measured.

**Test.** `TestASpellOfAFlappingOutageStartsAfterACalmMinute`, which failed at its fourth seed before.
