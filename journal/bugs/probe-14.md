# probe-14: doubled calls had no notice on a busy server, or from a new range

**Found by** a tester, as probe-14.

**Showed.** 20 calls from a probed caller outside `--probed` were final as 40, with no notice.

**Cause.** The audit kept only the first 100 reported addresses of a round. The new range is [probe-29](probe-29.md).

**Fix.** It checks every reported address, up to 65,536 at a time, and asks early at half of that. Calls that find no room get a notice. A complaint from the caller's probe alone was rejected: it can't tell whether the callee has a probe.

**Cost.** Up to 5 MB more for each of two lists, and longer queries from machines with many outside callers. A machine with more than 65,536 of them between two answers gets notices, even if its ranges are right.

**Test.** `TestAuditFindsADoubledCallerInACrowd`.
