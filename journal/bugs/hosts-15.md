# hosts-15: a probed router before a published port gave a false possible caller

**Found by** a tester, as hosts-15.

**Showed.** An outside caller's count was right, but it was also a possible caller of the machine, with `uncounted_calls`.

**Cause.** The router witnessed the call as it was dialled, and nothing accounted for that.

**Fix.** A machine that changes the destination of a call from outside sends a translated witness for the dialled address.

**Cost.** One more record for each such caller and port in a window.

**Test.** `TestNoProbeHidesACall`.
