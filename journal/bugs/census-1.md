# census-1: a real outage was withdrawn once its leases had been archived

**Found by** a tester, as census-1.

**Showed.** A crash loop was final as a warning for `(unattributed)`.

**Cause.** Before the horizon, any flow stood for an address.

**Fix.** That of [cellars-11](cellars-11.md).

**Test.** The same.
