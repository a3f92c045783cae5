# lists-9: a pod that gets a removed machine's address is taken for that machine

**Found by** a tester, as lists-9.

**Showed.** Calls to it had `probe_blind`, or took a minute to show.

**Cause.** An address stayed with a stopped or silent probe until another machine had it as its own.

**Fix.** A running probe's guests take it too. Such calls are checked afterwards, in case the probe speaks again. A probe states a guest's range only once that guest has made a call.

**Not fixed** for a pod that makes no calls. Stating a guest that had answered another machine's call cured that where the route leads straight to the pod's link. It also hid calls with no notice ([fleets-1](fleets-1.md), [frames-4](frames-4.md)), so it was undone. Behind a route whose gateway is a container, as in the script, the machine sees just what a router in front of the old machine would.

**Cost.** A guest whose own probe has stopped counts as having none.

**Test.** `TestEveryMachineThatMayHaveAnAddressIsHeard`.

**Since 0.5.0.** [No probe hides a call](../probe-witnesses.md) deals with what this left.
