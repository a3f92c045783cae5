# fleet-test-1: on a busy machine the fleet's test lost the conntrack entry that it relies on

**Found by** a test.

**Showed.** `TestMapEqualsWhatTheFleetDid` failed in two runs at a load of over 120 on 32 cores. The counts were exact, but three or four windows had `flows_lost`.

**Cause.** The test opens a UDP stream before the probes start, and later has the server speak first. If over 30 s lie between, the stream's conntrack entries are gone. The probe then can't tell which end is the client, and rightly says so. A pause of 31 s, planted there, gave the same failure in both modes.

**Fix.** Those two entries get a life of 300 s, and all others keep the kernel's. With the planted pause the test then passes. No assertion has changed.

**Cost.** None.

**Test.** That test.
