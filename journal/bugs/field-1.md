# field-1: a dead pod's connection made its address's next tenant a caller

**Found by** a tester, as field-1.

**Showed.** A peer's keepalive reached the next tenant, which reset it. That was a confirmed, final edge from the next tenant.

**Cause.** Any event made a flow for its window.

**Fix.** A TCP window with no handshake makes no flow if one end only resets the other's packets, or if only one end speaks and an address has another pod than before. Dropping every one-sided window, as the probe does, was rejected: a filtered capture has only those.

**Cost.** See [twins-2](twins-2.md) for a server that resets. Each window of a connection takes 12 more bytes.

**Test.** `TestAConnectionThatAnEndHasLostMakesNoFlow` in `internal/tools/records`.
