# k-15: one event that Hubble's ring buffer lost leaves no notice

**Found by** a reading, as k-15. It is open, and so has cost nothing.

**Showed.** A capture lacks a call's only event, and reports one lost. That window is final with no `flows_lost`.

**Why it stays.** Reading a full buffer always reports one lost event, which is older than the node's first; see [what a capture covers](../capture-coverage.md). Hubble dates both kinds as they are read. So a complete capture of a busy node, and one that lacks an event, have the same bytes, and a notice would be on nearly every capture.

**Test.** Its script in `test/known` is expected to fail.

**Weighed again, and not tried.** A loss that is dated amid its node's events shows that the capture was followed live. But `--last` with `--follow` dates the harmless one so too, and all its windows would be marked.
