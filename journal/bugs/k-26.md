# k-26: NAT that no probe follows gives a call to a machine

**Found by** a reading of 0.5.0's manual, as k-26, and then run.

**Two published ports in a row.** The call ended at the second machine with no notice, though all three had a probe. The caller's probe asks only once. The machine in the middle already follows a call that it masquerades, and now gives `probe_blind` if its own port led there. That costs only the notice. `TestPortThatLeadsToAnotherMachinesPortIsNoticed` shows it.

**Left to try.** The edge is still wrong. The caller's probe could ask again about the backend, but only a handshake keeps its mark through the masquerade. If the middle probe waited before it spoke, two that forward to each other would wait for ever.

**A masquerade on a machine with no probe.** A guest's call and the machine's own give the same packets at every probe, and the same leases. The answer names the machine, which held the address. Doubting it would leave every caller with no probe to nobody.

**Test.** The scenes `two-ports` and `unprobed-masquerade` of `test/known/lanes/limits.py`, which are expected to fail.
