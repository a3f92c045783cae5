# hosts-12: a host forgot its bridged guest's probe after 200 s

**Found by** a tester, as hosts-12.

**Showed.** A steady guest's calls counted twice for some seconds in every 200, with a notice.

**Cause.** A host heard of a guest with no route only while it stated that address, which it did only while it counted those calls. A guest that only called its host was never stated, so its calls were doubled with no notice.

**Fix.** Every such guest is in the description as a routed address. One with a probe stays there for as long as its link exists.

**Cost.** Up to 2,048 more addresses in a description.

**Test.** `TestHostKnowsTheProbeOfAGuestWithNoRouteWhileItsLinkLasts`.
