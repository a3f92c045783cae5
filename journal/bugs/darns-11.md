# darns-11: a retired program that lists before another source loses the time until its renewal

**Found by** a tester, as darns-11.

**Showed.** The other's listing let all that time settle, and the program's plain leases had no owner in it.

**Cause.** Since [moors-9](moors-9.md) the renewal waits for the other sources, and settling does not wait for the renewal.

**Fix.** None was tried. Settling could wait at `retired_at`, but would then stop for a sender that never renews. In 0.5.0 those leases never came back.

**Cost.** None.

**Test.** `test/known/gaps/owners.py renewal-waits`, which is expected to fail.
