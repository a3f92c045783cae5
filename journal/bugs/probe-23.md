# probe-23: outside calls to a guest on the machine's own network bridge were missing

**Found by** a tester, as probe-23.

**Showed.** 20 calls from a caller with no probe had no edge and no notice.

**Cause.** The range of a bridge that has the network card is not the guests', so the probe left the calls to the callee's probe, which was itself.

**Fix.** The link that a call left on, or that its answer came in on, says whether the callee is a guest. The probe then states that address.

**Cost.** None.

**Test.** `TestOutsidersCallToAGuestInNoRangeIsReported`.
