# bounds-13: a true capture of an outage is refused

**Found by** a tester, as bounds-13.

**Showed.** One pod's capture, whose only Service had no backends, was refused for a filter that it did not have.

**Cause.** It has only the socket events from before a backend is chosen. A capture of good calls that was taken with `--to-service` has the very same events.

**Not fixed.** Nothing in the file tells the two apart, and either reading would be a guess. The refusal now names both causes, and advises a capture of the whole node.

**Test.** Its script is expected to fail.
