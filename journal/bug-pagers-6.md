# pagers-6: One failed retry of an ejected backend ends `not_relayed`, and nothing pages (missed page; 0.5.0 too: the fix of oncall-1 is incomplete)

**Found by** a tester, as pagers-6. It is open, and the account is the tester's. A fix that it suggests has not been tried.

- Breaks M1 and a7b8d612's invariant. An ordinary fault: gateways retry ejected hosts.
- `checkout` died 12 minutes ago, and `web` calls it once a second through `gw`. `gw` retries after 30, 60, 90... s, or once in 5 minutes. Every retry fails.
- Got no warning, no ongoing row ("Too few calls to judge", exit 0) and no alert in 200 s; 2 of 2 and 3 of 3. If `gw` never retries, it pages. More evidence of death gives less alarm.
- Cause: `unrelayed.go` counts a failed relay as a flow that came out (`suspect`, `findLastFlows`), and `keepSteady` then judges the five minutes before that retry.
- Fix: date the stop from the last relay that got through.
- `stories.py ejection-backoff`, `one-retry`

**Test.** Its script in `test/known`, which is expected to fail.
