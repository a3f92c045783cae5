# reruns-3: a file still counts twice with a further `--local` range (wrong answer)

**Found by** a tester, as reruns-3.

**Showed.** **Promise:** the changelog, and importing.md, "Local ranges are no part of a fingerprint". Plain use: a forgotten range is added. **Got:** 200 flows of 100, both exit 0, if the new range has the ends of the four sampled flows. 2 of 2. **7dcf193 and 0.4.0:** both have it. **

**Cause.** `networkOf` (overlap.go) gives "" before and "east" after, so samples and sketch differ. **Fix:** when checking, also look for each flow's fingerprint with no network, and treat a match as a doubt. **Script:** `corrected-local.py`

**Fix.** None has been tried.

**Cost.** None.

**Test.** Its script in `test/known`, which is expected to fail.
