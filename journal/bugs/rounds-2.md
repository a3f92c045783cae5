# rounds-2: revising a claim that had yielded for good took the present tenant's calls

**Found by** a tester, as rounds-2.

**Showed.** They were final as unattributed, while `whois` named the tenant.

**Cause.** The next revision of the gap's doubt on that claim lacked the mark which says that its successor is archived.

**Fix.** A doubt that the table revises keeps that mark, unless it now ranks later.

**Test.** `TestADoubtThatHasYieldedForGoodStaysSoWhenItsClaimIsRevised` in `internal/leases/control`.
