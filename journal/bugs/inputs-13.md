# inputs-13: a flow's nested start was ignored

**Found by** a tester, as inputs-13.

**Showed.** Suricata's `timestamp` is later than its `flow.start`, and a call went to the next tenant.

**Cause.** Members that are objects were passed over.

**Fix.** A start inside `flow`, `netflow`, `conn`, `connection` or `event` is read as the row's, flattened or not, so one that differs from its time is refused. Other members, such as `process`, may have a start that is not the call's.

**Cost.** Such files need their `timestamp` taken out.

**Test.** `TestAFlowsStartIsFoundInsideAMember` in `internal/tools/records`.
