# wilds-12: Zeek's rows for a lone FIN were failed calls

**Found by** a tester, as wilds-12.

**Showed.** Six idle connections that closed gave 30 failed flows, and a critical outage.

**Cause.** Zeek begins a row for each late FIN or reset, with the state `SH` or `RSTOS0`. Only its `history` shows that there was no SYN, and that was ignored.

**Fix.** A TCP row whose history has neither a SYN nor its answer has not failed by its state. It is undirected unless its ports bear out its direction, as with `OTH`. If it has only such an end, it is a witness, since a good call would hide a failure. A log that 0.6.0 imported is known as that read it.

**Test.** `TestZeeksRowsOfNoHandshakeAreNoFailedCalls` in `internal/tools/records`, `TestALogOfZeekIsKnownAsRelease060ReadIt` in `internal/tools/importer`, and its script.
