# stores-4: with full disks, the awaited source was stuck in a `Send` that repeated its progress

**Found by** a tester, as stores-4.

**Showed.** It retried that request for ever, and never sent the one that settling needed. It came with the fix of [storage-4](storage-4.md).

**Cause.** Rationing refused a pure repeat with a status that means to try again.

**Fix.** The node answers it from its view, and writes nothing.

**Cost.** Such an answer may be a moment old.

**Test.** `TestALeaseOutageThatFillsTheDisksEndsWithTheSourcesReturn` in `internal/node`, whose new step fails without the fix.
