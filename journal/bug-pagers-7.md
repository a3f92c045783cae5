# pagers-7: A crashed service still pages nobody if the route is one step longer (missed page; 0.5.0 too: the fix of oncall-1 is incomplete)

**Found by** a tester, as pagers-7. It is open, and the account is the tester's. A fix that it suggests has not been tried.

- Breaks M1. An ordinary fault. Each variant showed in 2 of 2 surveys, and each control pages.
- `crash-behind-front`: `gw`'s route names `checkout`'s front, and `gw` has stopped trying. No row, no quiet caller, no alert; only `leases_pending`.
- `crash-behind-sidecar`: the route leads to `checkout`'s proxy, which goes on failing at the released addresses. `web` is a quiet caller; no alert.
- `first-relay`: of two gateways, the first stops relaying, while a cron job still reaches `checkout` by the second. No warning at all, and `web` has a healthy edge.
  The manual does say "its last relay".
- Cause: `unrelayed.go` `suspect` skips callees that `mayReject`, never sees `pastFronts`, and looks only at `lastRelayOf`.
- Fix: judge each relay on the way, and the edges past fronts.

**Test.** Its script in `test/known`, which is expected to fail.
