# packets-5: after a Service's backend changed, a refused UDP stream was final as good

**Found by** a tester, as packets-5.

**Showed.** Every datagram was refused by ICMP, and no flow was failed.

**Cause.** A datagram that found the second gate shut was not listed under its real ends, so the error found nothing.

**Fix.** It is listed under the backend that conntrack names for it.

**Cost.** None measured.

**Test.** `TestDatagramThatFindsTheSecondGateShutMayBeRefused` in `agent/internal/probe`.
