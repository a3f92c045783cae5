# k-25: a default range gets the calls to a scheduler's vacant address

**Found by** a reading, as k-25.

**Showed.** With `0.0.0.0/0` leased to `internet`, a failed call to a tenant that had just gone was final as a call to `internet`.

**Cause.** An address that nobody holds is its narrowest range's, and nothing says that a scheduler keeps an address that it has released.

**Fix.** None was tried. The same events come if the address went back to a machine that the range does name. Leasing the pool to `(unattributed)` records the fact.

**Cost.** None.

**Test.** `test/known/gaps/owners.py between-tenants`, which is expected to fail.
