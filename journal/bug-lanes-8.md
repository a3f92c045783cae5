# lanes-8: the manual's remedy for the load balancer's notice does not end it (needless notices)

**Found by** a tester, as lanes-8. It is open, and the account is the tester's. A fix that it suggests has not been tried.

- **Promise:** docs/probe.md, "Give it a role and a route". **Needs:** plain use, set up as the manual says.
- **Steps:** a balancer in `--unprobed` keeps callers' addresses, and has `gateway 443=checkout:80`. `app` calls it 20 times.
- **Got** the right edge `app -> checkout` 20, with `flows_lost` and `probe_blind`: calls "show as ending at that balancer", which is false. Only a wrong `--unprobed` ends them.
- **Cause (f7953fbc):** `noteSent` and `noteTaken` know nothing of routes. **Fix:** have the answer say that the socket has a route, or correct the manual. **Script:** `routed-balancer.py`

**Test.** Its script in `test/known`, which is expected to fail.
