# spools-9: a `LeaseSource` could not learn that it had been retired

**Found by** a tester, as spools-9.

**Showed.** Its `until_released` leases stayed released, even after `List`, and a range got their calls.

**Cause.** The client dropped the answer's `retired_at`.

**Fix.** When that changes, a source that has sent such a lease has `MustList`, and states no progress until `List`. That dates what was taken back by `retired_at`, since a repeat would not bring it back.

**Cost.** Such a source holds settling until it lists. What settled while it was retired stays so, with `lease_too_late`.

**Test.** `TestALeaseSourceThatWasRetiredAcquiresAgainBeforeItGoesOn` in `client`.
