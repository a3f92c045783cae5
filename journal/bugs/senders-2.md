# senders-2: a renewal in a table of leases was cancelled by the row before it

**Found by** a tester, as senders-2.

**Showed.** With rows for 0 to 1 h and 1 h to 2 h, the second hour's calls went to the range around the address.

**Cause.** Each `end` became a release, which ends every acquire of its workload up to that instant.

**Fix.** An `end` that another term of the same hold carries on is dropped, across all files of an import. Rows with the same start are one term, whose first end counts as before.

**Cost.** Two more passes over the events, and memory for each row that has an `end`.

**Test.** `TestTheEndOfARenewedTermIsNoRelease` in `internal/tools/records`, which fails without the fix.

**Since 0.5.0** [an acquire carries its own end](../import-feeds.md#terms). The fix and the tests above describe the code before that.
