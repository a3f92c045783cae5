# frames-5: The probe fails a running UDP stream's sample that an NFQUEUE holds for 1 to 3 s

- **Found by:** a tester (frames-5).
- **Cause, by the tester's reading:** An earlier datagram of the stream takes the second gate's one copy, so the sample is never seen passing.
- **Fix:** While a program has a queue, a sample is lost, with a notice, if another datagram of its exchange took that copy. The sample may have passed just behind it, or been dropped.
- **Cost:** On a machine with a queue, a stream's last failed sample is lost too if the firewall opens within 3 s of it.
- **Test:** `TestSampleBehindAnotherInAQueueIsNotGuessedToFail` in `agent/internal/probe`.
