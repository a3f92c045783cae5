# heirs-12: changes in two directories above a static file leave its source's stop to nobody

**Found by** a tester of the fix of [doubts-4](doubts-4.md), which caused it.

**Showed.** The stop's calls were unattributed, with `leases_unwatched`, though the file was not touched.

**Cause.** A directory may have been moved away and back if both it and its parent changed.

**Fix.** None. [nets-12](nets-12.md) has the two histories.

**Cost.** None.

**Test.** `test/known/pods/left-open.py busy-directories` is expected to fail.
