# verdicts-8: after an hour, rejections at a gateway's front leave its backend again (wrong answer, a false all-clear)

**Found by** a tester, as verdicts-8. The account is the tester's; "before" means 5e27ad3.

Before and 0.4.0 too: what is left of fronts-10. A15; a long outage (by the code, also a route that nothing was relayed by in the last hour). The route holds, but `callee=orders` and its radius have nothing. Control: the calls fail at gw's own address.

Cause: `addGateways` takes gateways from `findStops`, which needs a relay in the range or the hour before. Fix: take them from routes.

**Fix.** None was tried. It would widen how fronts are followed, and the last such change brought nine regressions.

**Test.** Its script in `test/known`, which is expected to fail.
