# sniffs-4: --more sent a capture's flows that its next event changed

**Found by** a tester, as sniffs-4.

**Showed.** A capture that was cut between a handshake and its request's denial had a good call that had failed. One that was cut after a socket event counted a call twice.

**Cause.** The importer held back a list of the kinds of call that may change, and the list lacked those two.

**Fix.** It holds back all of a capture's last window, and the one before if the capture ends within a second of that. Open handshakes reach further back, as before. Socket events now count for where a capture ends, and for knowing it again.

**Cost.** After `--more`, the feed's next command always needs that capture again. Before, it did so unless every call at its end had been answered.

**Test.** `TestACaptureThatIsCutAtAnyLineEndsAsItWouldWhole` in `internal/tools/importer`, and its scripts.
