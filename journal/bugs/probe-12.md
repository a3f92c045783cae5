# probe-12: UDP through a Service went to the wrong service once its backend had changed

**Found by** a tester, as probe-12.

**Showed.** One socket sent the same line to two Services, and after a redeploy all calls to one were on the other. With the probe 12 s behind, a call went to an address's previous tenant.

**Cause.** After a change of backend, the copies before and after NAT are of different datagrams. The probe matched them by their bytes, or else took conntrack's backend of now for an earlier time.

**Fix.** Conntrack is asked as soon as the first copy is read, and is believed only if a datagram of that socket was seen to go there within the last sweep. A copy that goes elsewhere is then not matched to it. If the two disagree and the probe is behind, the call counts as lost. A fingerprint includes IPv4's id or IPv6's flow label. See [probe-7](probe-7.md) for a failed attempt.

**Later.** A stream whose gates already open at different moments may lose its entry before the probe asks. If no datagram followed, that flow was failed, which a script showed by pausing the probe for half a second. Nothing shows whether it passed, so it now counts as lost, once; later ones that do not pass are failed. Having the kernel attach the entry to each copy would give the fact, but needs `NETFILTER_NETLINK_GLUE_CT`, which the tested kernel lacks. `TestStreamThatLosesItsEntryIsNotGuessedToFail` has this.

**Cost.** That of probe-7, and memory for up to 25,000 exchanges.

**Test.** `TestDatagramGoesToTheBackendThatItReached` and `TestDatagramThatFindsTheSecondGateShut`.
