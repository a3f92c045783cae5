# A connection that is older than conntrack named no caller

**Found by** a reading of the probe, as older-than-conntrack, and then shown by a script.

**Showed.** A busy TCP connection whose handshake conntrack had missed gave `flows_lost`. Its client was in no list of its server's answer.

**Cause.** The probe knew both ends and the time, and threw them away with the unknown direction.

**Fix.** It also sends an undirected witness, so each end is a possible caller of the other. The notice stays, since the totals still lack the connection.

**Rejected.** Taking the direction from the ports, which would be a guess.

**Cost.** One witness a window for each such pair of addresses. The server is listed as a possible caller of its client too.

**Test.** `TestConnectionJoinedMidwayIsNotGivenADirection` in `agent/internal/probe` now wants the witness, and fails without the fix.
