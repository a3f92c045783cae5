# packets-15: DNS answers in IPv6 fragments made their queries failed

**Found by** a tester, as packets-15.

**Showed.** With conntrack on for IPv4 only, five answered queries were final as failed, with `flows_lost`.

**Cause.** Only conntrack has fragments put together. The probe could not read past IPv6's fragment header, and a later fragment of either version, which has no ports, was counted as finding a gate full.

**Fix.** The first fragment stands for the datagram, and the rules pass over the others.

**Cost.** One more test for each packet, not measured. An answer counts though its later fragments are lost.

**Test.** `TestAnswerInFragmentsIsAnAnswer` in `agent/internal/probe`.
