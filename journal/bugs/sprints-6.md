# sprints-6: a standing expected failure at one port took the page of the service's death

**Found by** a tester, as sprints-6.

**Showed.** All calls were rejected at a Kubernetes Service, and the victim kept its earlier port.

**Cause.** Those routes have no backend port, so rejected calls had none.

**Fix.** That of [sprints-4](sprints-4.md).

**Test.** The same.
