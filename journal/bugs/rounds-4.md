# rounds-4: a claim that ended while a gap was being applied left its address in doubt for good

**Found by** a tester, as rounds-4.

**Showed.** In a table of 350,000 records, 40 addresses of a range stayed unattributed, with no notice.

**Cause.** The gap gathered its doubts over several turns and stored them at the end, over those of the newer revisions.

**Fix.** Each doubt is stored before the entry pauses.

**Test.** `TestAClaimThatEndsWhileAGapIsAppliedKeepsNoDoubt` in `internal/leases/control`.
