# frames-5: The probe fails a running UDP stream's sample that an NFQUEUE holds for 1 to 3 s

- **Found by:** a tester (frames-5).
- **Cause, by the tester's reading:** An earlier datagram of the stream takes the second gate's one copy, so the sample is never seen passing.
- **Fix:** none. It is open, and no fix has been tried.
- **Test:** its script in `test/known`.
