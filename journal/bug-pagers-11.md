# pagers-11: A quiet port's total outage between gateways is never "failing now" (wrong answer, minor; 0.5.0 hid it altogether)

**Found by** a tester, as pagers-11. It is open, and the account is the tester's. A fix that it suggests has not been tried.

- Breaks A13 and T2's idea. `mesh` has refused every call for `billing`, one in 20 s, for 15 minutes, beside a busy healthy port.
- Got "Too few calls to judge" for 16 of 16, in all looks of 3 runs, and a `not_relayed` that blames `mesh`'s relay. With no busy port it is ongoing. It does page.
- Cause: `weigh.go` `judged` gives a `byPort` failure the whole relay as its subject, so its five minutes are diluted by the busy port. Fix: sum by its ways.
- `stories.py quiet-port`

**Test.** Its script in `test/known`, which is expected to fail.
