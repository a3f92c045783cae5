# bugles-15: a log of another port ended the outage of a port that a gateway had ejected

**Found by** a tester, as bugles-15.

**Showed.** The gateway stopped trying shop's dead TCP port, and the outage ended as recovered.

**Cause.** Any good line counted as a relay by a pooled connection.

**Fix.** Lines count for none at a port whose callers no log has shown, as they already did for sparing it.

**Test.** `TestALogOfAnotherPortEndsNoOutageOfAPortThatAGatewayHasEjected` in `internal/outage`.
