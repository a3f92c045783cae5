# field-14: a good call could be failed when the kernel's queue overflowed

**Found by** a tester, as field-14.

**Showed.** Up to one failed flow for each overflow, beside `flows_lost`.

**Cause.** A packet with no stamp has the time of its reading. That could follow the drop, so its answer seemed not to have been among the dropped.

**Fix.** The drop is compared with the earliest time that the packet can have. Datagrams had the same mistake.

**Cost.** None.

**Test.** `TestCallWhoseAnswerTheKernelMayHaveDroppedHasNotFailed`.
