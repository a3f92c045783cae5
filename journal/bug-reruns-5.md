# reruns-5: 0.4.0's unfinished import keeps its lease hold if the rerun has one more file (hang)

**Found by** a tester, as reruns-5.

**Showed.** **Promise:** the changelog's "even if it has more files of flows". **Got:** exit 0, and nothing settles. 2 of 2. **7dcf193 and 0.4.0** have it. **

**Cause.** the former name is computed from all of the present files. **Fix:** say so in the upgrade notes, and name other unfinished imports on exit. **Script:** `upgrade-more-files.py`

**Fix.** None has been tried.

**Cost.** None.

**Test.** Its script in `test/known`, which is expected to fail.
