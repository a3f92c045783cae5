# views-4: a renewed lease that was released early stayed

**Found by** a tester, as views-4.

**Showed.** A term that was released at 2000 s held until the term before it expired. It came with the fix of [senders-2](senders-2.md).

**Cause.** An earlier term could carry a later one on.

**Fix.** Only a later term takes over.

**Cost.** None.

**Test.** A case of `TestTheEndOfARenewedTermIsNoRelease`, which had expected the bug.

**Since 0.5.0** [an acquire carries its own end](../import-feeds.md#terms). The fix and the tests above describe the code before that.
