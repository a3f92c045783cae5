# relists-7: A `List` that is tried again also lists what the failed one had

**Found by** a tester, as relists-7. It is open, and the account is the tester's. A fix that it suggests has not been tried.

- **Kind:** wrong answer, with no warning. 0.5.0 has the same result, since its unasked `List` ended nothing. It is a hole in the fix of spools-3.
- **Promise:** B2; `List` ("The cluster ends those that are left out"). It takes a cut link as a restarted program lists, and a program that retries with a fresh snapshot and sends no release for the difference.
- **Steps:** `List` with `cart` times out. `cart` goes. `List` without it succeeds. **Got:** `cart` keeps the address, and is a final caller. 2 of 2. The control has no failed call.
- **Cause:** `send` (client/leases.go) appends the new listing to `pending`, which still has the old one.
- **Fix to try:** A new `List` replaces what an earlier one left, or sends that before its own `relist`.
- **Script:** `list-again.py`

**Test.** Its script in `test/known`, which is expected to fail.
