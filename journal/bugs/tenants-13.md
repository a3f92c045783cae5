# tenants-13: a late copy of an archived acquire was told that it was in time

**Found by** a tester, as tenants-13.

**Showed.** The copy would have ended its source's `until_released` lease in settled time. It got no verdict, and `recompute` differed.

**Cause.** An archived acquire is marked as contested only by the promises that count as it is archived. This one came later, too late.

**Fix.** The archive is also asked for an earlier promise that began to count only after the acquire.

**Cost.** Such a copy is too late even if the promise is another source's.

**Test.** `TestACopyThatWouldHaveEndedAnArchivedLatePromiseIsTooLate` in `internal/leases/lease`.
