# buoys-6: exact calls to a redirected port behind a node port got a notice

**Found by** a tester, as buoys-6.

**Showed.** Their windows had `probe_blind`. It came with [k-26's notice](bug-k-26.md).

**Cause.** A port that led to another of its own address was taken for a second published port.

**Fix.** The notice needs another address.

**Cost.** None.

**Test.** `TestPortThatLeadsToAnotherMachinesPortIsNoticed`.
