# klaxons-6: machines' good checks kept a quiet service from paging

**Found by** a tester. All real calls failed for 20 minutes, and that was a warning.

**Cause.** Only the calls of machines that were victims were left out of the share.

**Fix.** [The rule](../lost-pages.md#2-a-page-follows-its-victims) has it, and its cost.

**Test.** `TestMachinesGoodChecksDoNotMakeAnOutageMild` in `internal/outage`.
