# lamps-10: a gateway's failed lookups took a dead backend's page

**Found by** a tester, as lamps-10, before the change was released.

**Showed.** After 30 s of failed lookups, or while 15% failed, a backend that died later never paged.

**Cause.** [The rule for a dead resolver](rota-5.md) asked only that some lookups had failed near the start.

**Fix.** Most must fail, and up to the backend's last errors.

**Test.** `TestOnlyAResolverExplainsErrorsForWhichItsVictimFoundNoBackend`.
