# kube-12: a Service never got its load balancer's address back

**Found by** a tester, as kube-12.

**Showed.** A static file named the address for 3 s. From then on its calls went to the range around it.

**Cause.** Any later acquire ends such a lease for good, and the source never learned of it.

**Fix.** Every fifth round, the Kubernetes source names these addresses in `ask_vacant`, and acquires again those that have no lease, from when the last one ended. Acquiring on a timer was rejected, as that takes the address from a tenant that is still there. `until_released` would make two claims of every override. An unreachable node and a static line do not come back, since their successor shows that they are out of date.

**Cost.** A field in the request and one in the answer. The address is vacant in provisional windows for about 5 s, and stays so in final ones for whatever part of that `--delay` does not cover. A source asks about 50,000 addresses at a time.

**Test.** `TestHeardAddressIsTakenBackOnceAnotherSourceHasLeftIt` in `agent/internal/ledger`, and `TestAddressIsVacantOnceItsLastTenantHasLeft` in `internal/leases/lease`.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.
