# lists-10: with one address on two machines, the wrong machine's word is taken

**Found by** a tester, as lists-10.

**Showed.** Calls that a machine forwarded while its probe was paused were final at the dialled address, with no notice.

**Cause.** The cluster answered for the owner that had come furthest.

**Fix.** It answers for every owner. A silent one is left out only if another began after it fell silent, as a replaced machine's successor does. So a machine that joins an anycast address during another's pause still hides it; nothing tells that from a replacement.

**Cost.** A first call to such an address waits for the slowest of its machines.

**Test.** `TestEveryMachineThatMayHaveAnAddressIsHeard`.

**Since 0.5.1.** A quiet machine keeps its address against a newer one, so both are heard.
