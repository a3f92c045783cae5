# probe-12: UDP through a Service went to the wrong service once its backend had changed

**Found by** a tester, as probe-12.

**Showed.** One socket sent the same line to two Services, and after a redeploy all calls to one were on the other. With the probe 12 s behind, a call went to an address's previous tenant.

**Cause.** After a change of backend, the copies before and after NAT are of different datagrams. The probe matched them by their bytes, or else took conntrack's backend of now for an earlier time.

**Fix.** Conntrack is asked as soon as the first copy is read, and is believed only if a datagram of that socket was seen to go there within the last sweep. A copy that goes elsewhere is then not matched to it. If the two disagree and the probe is behind, the call counts as lost. A fingerprint includes IPv4's id or IPv6's flow label. See [probe-7](bug-probe-7.md) for a failed attempt.

**Left open.** A stream whose gates already open at different moments may have its entry replaced in the 10 ms or so before the probe asks. That flow counts as lost or, if no datagram follows within a second, as failed. With 300 streams and three redeploys on an overloaded machine, two runs of four had a lost flow; the one whose edges were read had none failed. Having the kernel attach the entry to each copy would close this, but needs one more kernel option and makes every copy larger.

**Cost.** That of probe-7, and memory for up to 25,000 exchanges.

**Test.** `TestDatagramGoesToTheBackendThatItReached` and `TestDatagramThatFindsTheSecondGateShut`.
