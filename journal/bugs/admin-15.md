# admin-15: a blast radius missed victims at fronts beyond the first level

**Found by** a tester, as admin-15.

**Showed.** A caller rejected at a dependent's front had no trouble.

**Cause.** Only the root's fronts were read.

**Fix.** Where calls are failing at a front or a proxy before a service within the radius, that service is asked about as the root is.

**Cost.** More readings and a second ranking, only then.

**Test.** `TestEveryViewFollowsFrontsAndProxiesToTheirBackend` in `test/e2e`.
