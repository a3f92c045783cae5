# lists-9: a pod that gets a removed machine's address is taken for that machine

**Found by** a tester, as lists-9.

**Showed.** Calls to it had `probe_blind`, or took a minute to show.

**Cause.** An address stayed with a stopped or silent probe until another machine had it as its own.

**Fix.** A running probe's guests take it too. Such calls are checked afterwards, in case the probe speaks again.

**Cost.** A guest whose own probe has stopped counts as having none.

**Test.** `TestEveryMachineThatMayHaveAnAddressIsHeard`.
