# probe-28: outside calls that hung on a container were missing if it was removed within 3 s

**Found by** a tester, as probe-28.

**Showed.** 20 unanswered calls had no edge and no notice.

**Cause.** The probe judged whose callee it was by the routes at the call's end, and so left the calls to itself.

**Fix.** It goes by the link that the SYN left on, as in [probe-23](probe-23.md).

**Cost.** None.

**Test.** `TestOutsidersCallToAGuestInNoRangeIsReported`.
