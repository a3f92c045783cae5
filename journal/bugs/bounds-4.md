# bounds-4: importing all captures after each rotation is refused

**Found by** a tester, as bounds-4.

**Showed.** `import 1.json`, then `import 1.json 2.json`, which share a window and no connection, was refused.

**Cause.** As bounds-1.

**Fix.** As bounds-1.

If a connection was in both files in one window, the second command was still refused. Captures that follow one another now share the joined flows out by time, so the first keeps its ID, and the second has one that a third does not change. A share that differs from its capture alone leaves both marks, and is refused in other company.

Left: the command is refused if the new capture changes a flow that is in, as by showing that a handshake failed.

Captures that were imported one at a time counted a connection twice in the window of the cut. The cluster does not keep the connections, so such a capture is now refused while that window is open, unless every connection of the later one's first window begins with a SYN, or the sketch shows other addresses. A SYN that is repeated across the cut still passes.

**Cost.** Such captures are staged a third time. On a live cluster nearly every rotated capture must come with those before it.

**Test.** `TestARotatedCaptureThatGoesOnWithAConnectionIsRefusedAlone`, `TestCapturesThatShareNoConnectionCountOnceInAnyCompany`, `TestRotatedCapturesThatShareAConnectionCountOnce`, `TestARotatedCaptureIsRefusedIfAnImportedOneWouldChange`.

**Since 0.5.0** [imports have feeds](../import-feeds.md). A file that shares time with an earlier import of its feed and network is known again or refused, with no sample, sketch or mark. That replaces the fix above, and what it left.
