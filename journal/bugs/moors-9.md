# moors-9: a retired program's renewal ended another source's acquire that came after it

**Found by** a tester, as moors-9.

**Showed.** The program listed a lease that the other source had taken over before the backup's time. That acquire was sent only afterwards, and the previous tenant had the address for good. It was in no release.

**Cause.** The renewal of [listings-2](listings-2.md) is turned down only for what the cluster already has.

**Fix.** Answers say `retired_plain` only once every other source has passed `retired_at`. The program then lists again.

**Cost.** The time that settles before that listing has no owner, with `lease_too_late`.

**Test.** `TestARenewalWaitsForWhatOtherSourcesHaveYetToSend` in `internal/leases/control`. `test/known/gaps/owners.py renewed-first` passes.
