# kube-11: calls to a gateway's Service followed the wrong port's route

**Found by** a tester, as kube-11.

**Showed.** A Service led 8080 to 9000, and its calls followed the container's route for 8080.

**Cause.** Routes are by the container's port, and `targetPort` was not read.

**Fix.** Such a port has a route only if its target has the same one. Making the Service a gateway of its own was rejected, as it would rename its addresses.

**Cost.** Direct calls to that container port are unresolved too.

**Test.** `TestPortThatAServiceLeadsElsewhereHasNoRoute` in `agent/internal/kube`, which the code without the fix does not pass.
