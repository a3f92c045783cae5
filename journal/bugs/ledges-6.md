# ledges-6: in a rotated import, a live backend's timeouts went to the gateway

**Found by** a tester, as ledges-6, before the change was released.

**Showed.** An address changed hands about the rotation. Its new tenant had none of its 300 timeouts, and the gateway was the root.

**Cause.** A backend that had answered since the request began was [looked up in the other files](couriers-5.md), which had the previous tenant's answer.

**Fix.** It is looked up only if it has not answered in its own file. An answer during the request that ends another file also says that it was not silent.

**Test.** `TestABackendThatAnswersDuringARequestIsNotSilentSinceAnOlderLog`.
