# field-6: an ICMP error in a flow log was a call from its sender

**Found by** a tester, as field-6.

**Showed.** A server's "port unreachable" made it a confirmed caller of its client.

**Cause.** The protocol was read only to judge `S0`, and logs put a type and a code in the ports.

**Fix.** Rows of ICMP are skipped with a note, as in a capture and in the probe.

**Cost.** Pings are no longer flows. A file that has such rows and was imported by 0.5.0 is not known again.

**Test.** `TestRowsThatShowNoOpenerAreDrawnAsNoCall` in `internal/tools/records`.
