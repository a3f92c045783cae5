# journeys-1: two bugs that generated calls found in the probe

**Found by** `TestNoProbeHidesACall`, once it had UDP, destination NAT, probed guests, and probes that stop or pause. It runs the real audits, followers and publishers against the cluster's tables.

**A hidden caller.** A router masqueraded a call that nobody counted, and followed it through a published port. Its translated witness for the dialled address then dropped the only witness of that caller. The fix for paths-9 had brought that. Only the probe that counts a call now sends this witness.

**A doubled call with no notice.** An outside caller dialled a probed machine at an address that is not in `--probed`. A router counted the call, and so did that machine. The machine now asks whether a router has counted that caller, as a second router does.

**Cost.** Such a machine asks about a few more names for each outside caller.

**What stays.** The test leaves out these, and says so:

- With wrong ranges, a doubled call has no notice if one probe pauses or stops before it has heard the other state that range.
- A router leaves an outside call to the callee's probe, and a later one masquerades or stops it. If that range has no other calls, the window gets a needless notice.
- A datagram that is masqueraded beyond its caller's machine can't be followed through a published port, and gets a notice.
