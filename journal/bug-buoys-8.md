# buoys-8: undoing `--cluster` marks exact windows with `flows_lost`

**Found by** a tester, as buoys-8. It is open, no fix was tried, and so nothing was paid for one.

**Cause,** by reading. The probe returns under its former name, and the time between a source's runs gets that notice.

**Left to try.** Have the probe say that it watched that time under another name.

**Test.** Its script in `test/known`, which is expected to fail.
