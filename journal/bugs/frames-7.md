# frames-7: The probe loses, with a notice, a DNS query to a Service that is answered on its second try

- **Found by:** a tester (frames-7).
- **Cause, by the tester's reading:** `arrive` ignores the resent copy, so `same` does not know its fingerprint.
- **Fix:** A query that has not been seen passing is also known by the fingerprint of its latest copy.
- **Cost:** None.
- **Test:** `TestQueryToAServiceMayPassOnAnyTry` in `agent/internal/probe`.
