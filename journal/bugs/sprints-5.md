# sprints-5: a dead service behind a virtual IP did not page if one port was expected

**Found by** a tester, as sprints-5.

**Showed.** One route had no backend port, so the expected port stood for all failures.

**Cause.** The first fix of [klaxons-15](klaxons-15.md) left out ports that it did not know.

**Fix.** That of [sprints-4](sprints-4.md).

**Test.** The same.
