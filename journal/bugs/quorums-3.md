# quorums-3: a namesake's `last` did not wait for its missing `seq`

**Found by** a tester, as quorums-3.

**Showed.** The overtaken batch was late, and in no total.

**Cause.** A run that had ended held nothing, even with a gap.

**Fix.** It holds its windows until the gap is filled or has had its wait.

**Cost.** That wait.

**Test.** `TestANamesakesLastWaitsForItsMissingSeq` in `internal/ingest/flowlog`, which fails without the fix.
