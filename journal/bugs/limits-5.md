# limits-5: another site's page could start admin requests on a loopback cluster

**Found by** a tester, as limits-5.

**Showed.** A page that navigated to `/debug/pprof/profile` started a profile.

**Cause.** Every link was let through, whatever its path.

**Fix.** Links to routes that need the admin token are refused.

**Cost.** None.

**Test.** `TestOtherSitesPagesCannotUseALoopbackCluster` in `internal/serve/httpapi`, whose new case fails without the fix.
