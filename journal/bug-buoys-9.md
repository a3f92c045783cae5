# buoys-9: dropped, masqueraded datagrams look good if their probe is cut off for 2 minutes

**Found by** a tester, as buoys-9. It is open, no fix was tried, and so nothing was paid for one.

**Cause,** by reading. A machine with over 256 names of dropped datagrams keeps each for only about 70 s.

**Left to try.** Have a probe that asks later than that ask also whether any of its datagrams were stopped, and give a notice.

**Test.** Its script in `test/known`, which is expected to fail.
