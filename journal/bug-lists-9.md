# lists-9: a pod that gets a removed machine's address is taken for that machine

**Found by** a tester, as lists-9.

**Showed.** Calls to it had `probe_blind`, or took a minute to show.

**Cause.** An address stayed with a stopped or silent probe until another machine had it as its own.

**Fix.** A running probe's guests take it too. Such calls are checked afterwards, in case the probe speaks again. A probe states a guest's range once that guest has made a call, or has answered one that another machine made to its own address. Such a guest is not hidden by a masquerade, and this probe reports its calls.

**Not fixed.** The find's pod has the address behind a route whose gateway is a container. Its machine sees just what a router in front of the old machine would, and a machine whose probe has stopped needs the notice. Taking what lies behind a veth's gateway for a guest would double the calls of every machine behind a VPN container. With the route straight to the pod's link, as network plugins make it, the script passes, and its first edge takes 2 s after a kill.

**Cost.** A guest whose own probe has stopped counts as having none. With a route for each pod, a pod that only serves takes a range in its machine's description.

**Test.** `TestEveryMachineThatMayHaveAnAddressIsHeard` and `TestPodThatOnlyServesIsNotTakenForTheMachineThatHadItsAddress`.
