# gaps-12: a retirement ended unconfirmed plain leases

**Found by** a tester, as gaps-12, in the fix of [audit-1](audit-1.md).

**Showed.** A range got their calls, with no notice.

**Cause.** The retirement released them.

**Fix.** They stand, as a retired source's other plain leases do. It must confirm them if it comes back.

**Cost.** One whose release was lost holds meanwhile.

**Test.** `TestARetiredSourceConfirmsWhenItComesBack` in `internal/leases/control`.
