# tapes-1: revising a front's claim crashed every node

**Found by** a tester, as tapes-1. It came with the fix of [tenants-12](tenants-12.md), and no release has it.

**Showed.** One address of a service was a gateway and another a front. A revision of the front's claim made all nodes panic, and again at each restart. Editing a static line's role did it too.

**Cause.** `roleSince` indexed the times of the middleboxes' roles with any role.

**Fix.** It answers for every role. That cost nothing. No other code indexes by a role that it has not checked.

**Test.** `TestAClaimOfAnyRoleCanBeRevisedToAnyBesideAnyOfItsService` in `internal/leases/lease`.
