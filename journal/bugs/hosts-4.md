# hosts-4: handshakes whose answer was lost further on were good calls

**Found by** a tester, as hosts-4.

**Showed.** A router dropped all that went back to a caller with no probe. Its 10 calls timed out, and none was failed.

**Cause.** A call was good once its SYN-ACK had left this machine.

**Fix.** Any call but the machine's own waits for its opener's ACK. It has failed if an end sends its part again and no ACK comes within 3 s.

**Rejected.** Failing every call with no ACK. Some health checks reset the connection instead.

**Cost.** One more copied packet for each call, beside four. A call with no ACK is reported after 3 s.

**Test.** `TestHandshakeWhoseAnswerIsLostFurtherOnFails` and `TestAnsweredHandshakeIsGoodUnlessItIsRepeatedInVain`.
