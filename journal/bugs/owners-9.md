# owners-9: a repeat of an old unready made a healthy service unready

**Found by** a tester, as owners-9.

**Showed.** A first request was sent again after 33 days, and its `unready` held, though a `ready` had followed it.

**Cause.** The `ready` had been forgotten with age, and an `unready` of any age is taken.

**Fix.** A source's last statement before retention leaves a mark, which outranks older ones and says nothing itself. Keeping the `ready` was tried: a source that is long gone then hides the service's outages for ever.

**Cost.** One statement for each service and source, while the service's name is in use.

**Test.** `TestRepeatOfAnOutageThatHasLeftRetentionChangesNothing` in `internal/leases/lease`.
