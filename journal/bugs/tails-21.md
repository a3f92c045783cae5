# tails-21: a torn line and the next counted as one

**Found by** a tester, as tails-21.

**Showed.** 190 of 500 requests counted after a full disk, with no notice.

**Cause.** The parser takes a line's last marked field.

**Fix.** A line of nginx or HAProxy that has an earlier one, or begins with part of the marker, is also a loss. Envoy's is not, since a client could write that.

**Test.** `TestEachLineCountsOnceOrItsTimeHasANotice` in `agent/internal/logs`, and `TestClientCannotMakeALineLookTorn`.
