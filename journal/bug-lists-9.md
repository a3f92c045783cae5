# lists-9: a pod that gets a removed machine's address is taken for that machine

**Found by** a tester, as lists-9.

**Showed.** Calls to it had `probe_blind`, or took a minute to show.

**Cause.** An address stayed with a stopped or silent probe until another machine had it as its own.

**Fix.** A running probe's guests take it too. Such calls are checked afterwards, in case the probe speaks again.

**This is only part of a fix.** A probe states a guest's range once that guest has made a call. The find's pod only serves, and is behind a route through a container, so its script still fails. Stating the range of every guest that is called would also say that its calls are reported, which is not known for one that is masqueraded; that was not tried.

**Cost.** A guest whose own probe has stopped counts as having none.

**Test.** `TestEveryMachineThatMayHaveAnAddressIsHeard`.
