# pagers-5: A refusing proxy that is scraped pages for DNS, and not for its dead backend (wrong answer; 0.5.0 too, but its warning is now LOST)

**Found by** a tester, as pagers-5. It is open, and the account is the tester's. A fix that it suggests has not been tried.

- Breaks T1, T4, and the manual's new "The others get the warning". An ordinary fault.
- `db` died 10 minutes ago. Its proxy refuses `web`, and asks DNS once a minute. Its metrics port is scraped every 10 s.
- Got: `callers db` has no failing row and no `target_unknown` (0.5.0 gave that warning), only quiet and possible callers. The refusals are listed for `dns`, not `uncertain`,
  and the critical page is for `dns` alone; 3 of 3. With no scrape `db` has the row and pages, and so does the healthy `dns`.
- Cause: `proxies.go` `notePast` takes any caller's clean window as "carried", also one at the proxy's own port. `relayings` then forgets `db`.
- Fix: count a window as carried only for the port, or the caller, that is now refused.
- `stories.py scraped-proxy`

**Test.** Its script in `test/known`, which is expected to fail.
