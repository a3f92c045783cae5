# deeds-7: a line that is added during a long stop gives the stop to the wider range

**Found by** a tester, as deeds-7. It is open.

**Cause.** A static source states its ranges as `scope_ranges`, so a new line's address joins its scope only from the cluster's fixed time.

**Considered, and not built.**

- Counting the line from the source's own fixed time. Its address was in doubt only while nothing narrower than the range had it. To know that takes the archive, which an entry may not read as it is applied.
- Doubting the whole range for the stop. One new line would then take every call from a range such as `0.0.0.0/0`.

**Test.** `test/known/deeds/line-added-in-long-stop.py`, which is expected to fail.
