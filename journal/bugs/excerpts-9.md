# excerpts-9: a failed handshake is two good calls if captures are cut at a window's edge

**Found by** a tester, as excerpts-9.

**Showed.** SYNs at 58.5, 59.5 and 61.5 s gave two flows, and none failed.

**Cause.** Only captures that share a window are read as one.

**Fix.** Captures are also read as one if a handshake is unanswered at the end of one, and the next has its SYN again, or its refusal, within the time that a retry may take.

Not taken: joining all neighbouring windows, which would hold every rotation in memory at once.

Left: a retry that passes over a whole capture.

**Cost.** The next group of captures may be in memory beside the current one. A rotation that changes the verdict on an imported call is refused in a command with that capture, as with any other cut.

**Test.** `TestAHandshakeThatIsCutAtAWindowsEdgeIsOneCall` in `internal/tools/records`.

**Across two commands.** A tester showed on 0.5.0 that such a call is two flows, of which none is failed, with no notice. A capture that ends within a handshake now marks that handshake's windows and the next with `probe_blind`, which is from
[the work that was set aside](../set-aside.md). Sending it as a witness was rejected, since that drops the last calls of every capture.

An import also records up to 16 of those handshakes, or that it has more. A capture that may repeat or refuse one is refused alone, and counts the call once beside the first with `--skip-covered`. **The first capture's flow stays good,** under that notice, since an import can't change a stored flow.
`TestAHandshakeThatMayGoOnInTheNextWindowMarksBoth` and `TestACaptureThatRepeatsAnImportedOnesHandshakeIsRefusedAlone` in `internal/tools/importer` show it.
