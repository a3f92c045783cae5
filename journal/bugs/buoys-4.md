# buoys-4: dropped datagrams look good if they were masqueraded twice

**Found by** a tester, as buoys-4.

**Showed.** Ten dropped datagrams were good flows, with no possible caller and no notice.

**Cause.** The backend's probe names the second masquerade. That machine's failed witness names the first, whose translated witness drops it.

**Fix.** One rule covers this, [buoys-5](buoys-5.md), [buoys-9](buoys-9.md) and a part of [sheafs-4](sheafs-4.md): a probe that has word of a stop passes it on, keeps it, or says that it could not.
Here the machine in the middle states the drop under the name that the first one asks about.

A reading showed the same loss if the middle machine changes only the destination. So the caller's probe also asks about a published port's backend.

**Cost.** The word mostly takes over 5 s, so the window gets a notice beside its failed possible caller, and the middle probe trails by 15 s more. A call to a published port takes two names.
A guest that reaches a backend through a port is a possible failed caller if another guest's direct datagrams to it are dropped in that window.

**Test.** `TestWordOfAStoppedDatagramGetsBackToItsSender` plays 150 generated histories, and fails without this part of the fix.
