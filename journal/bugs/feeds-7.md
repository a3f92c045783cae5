# feeds-7: a static line never got its address back

**Found by** a tester, as feeds-7.

**Showed.** A Service had a line's address as an endpoint for 8 s. Calls were then final as `internet`.

**Cause.** The static source did not ask about vacant addresses. kube-12 had left it out, taking a successor as a sign that the line was out of date.

**Fix.** It asks, and takes back. Its progress does not trail, so it dates the acquire at the vacancy, or at the settled time if that is later. Its renewal never gives way in a conflict, where the rival may be a pod on a dead node. [claims-1](claims-1.md) and [claims-2](claims-2.md) followed from this fix.

**Cost.** A line that is out of date names its address between other tenants. If windows settle within 5 s of the vacancy, that time stays a range's.

**Test.** `TestLineHasItsAddressBackFromWhenItWasLeft` and `TestHeardAddressIsTakenBackOnceAnotherSourceHasLeftIt` in `agent/internal/ledger`. The second had asserted that a line does not come back.

**Since 0.5.0** [the agents send claims](../agent-claims.md). The fix and the tests above describe the code before that.
